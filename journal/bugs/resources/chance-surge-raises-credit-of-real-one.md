# A chance surge raised the credit of the real one that followed

- **Found by** `LoadSimulationTest.keepsItsGoodputUnderOverloadWithLargeRecords`, when other changes redrew its seeds: 7 and 10 of 200 had a late p99 above 500 ms, against a limit of 5.
- **Cause.** A surge's credit time grows from its start, and surges less than 1 s apart counted as one. After a few chance surges, one producer met the overload with 500 to 750 ms instead of 180.
  It took four fifths of the capacity, and so its fivefold demand came to count as usual.
- **Fix.** Every surge starts anew. 2 of those 200 seeds are then late, and 20 exceed 500 ms in some second after the first, against a limit of 22. **That second count has little margin.**
- **Failed attempts.** A growth that is 40% slower gave 3 and 25. Letting the throughput excuse at most 1.5 times the usual rate under a reduced grant left 4 late seeds of 100, as without it.
