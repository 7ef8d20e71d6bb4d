# `/ready` stayed true after a change to an unreachable address

- **Found by:** an independent test with three controllers, and then by an intermittent failure of `ReadinessIT.isNotReadyWhileItsAdvertisedAddressIsUnreachable`.
- **Cause:** a controller reconnects to a restarted broker before the broker's new registration is published. If the broker still listens at the former address, that connection stays open, and carries the confirmations that the controller reaches the broker.
- **Fix:** a node closes a connection when its peer's advertised address changes.
