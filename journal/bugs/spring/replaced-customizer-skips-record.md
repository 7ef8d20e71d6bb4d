# A listener still skipped a failing record if a bean set the factory's customizer

- **Found by:** an independent tester of the change that stops a container after a record's tenth attempt.
- **Showed:** a bean called `setContainerCustomizer` only to set a poll timeout. The container then skipped the failing order.
- **Cause:** the starter installed its stopping processor in its own customizer, which that call replaced.
- **Fix:** the factory's default is a marker processor, which every path that installs the starter's handler replaces. It costs nothing.
- **Test:** `ListenerErrorHandlerTest.stopsAtAFailingRecordAlthoughALaterBeanSetsTheCustomizer`.
