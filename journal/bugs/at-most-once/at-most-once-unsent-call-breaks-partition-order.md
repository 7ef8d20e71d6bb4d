# With `Runnable::run`, later records passed a call that was not sent

- **Found by:** an independent tester of `AtMostOnceConsumer`.
- **Showed:** after one `CallNotSentException`, the calls were for the offsets 1 to 8, 0 and 9.
- **Cause:** a released record held back only its own key.
- **Fix:** if the executor ran the call on the polling thread, the record holds back its partition until it is complete. Other partitions continue.
- **Test:** `AtMostOnceConsumerTest.retriesAnUnsentCallInOrderAfterABackoffAlsoWithTheLongestKey`. Its predecessor asserted the wrong order, against the manual.
