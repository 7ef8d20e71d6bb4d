# A number in a copied offset's metadata counted as a completed range

- **Found by:** a tester who read `CompletedRange`.
- **Showed:** in a unit test, a new group with such an offset processed a mirrored topic without a cutover.
- **Cause:** release 0.2 stored a bare number as a range, and that form was also accepted from the consuming group, whose offsets any client may have written.
- **Fix:** only `GROUP.completed` can hold that form.
- **Test:** `AtMostOnceConsumerTest.takesNoNumericMetadataOfTheGroupsOffsetForARange`.
