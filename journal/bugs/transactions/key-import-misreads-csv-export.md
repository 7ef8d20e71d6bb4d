# `key import` takes the rows of an export as keys

- **Found by:** an independent tester of the migration from Kafka.
- **Showed:** `order-1,12.50` was imported as one key, with exit code 0, and the retry of `order-1` committed again.
- **Cause:** only a key's first and last characters were checked.
- **Fix:** without `--exact`, `KeyFile` refuses column separators, whitespace, quotes, brackets, table borders and a spreadsheet's rounded numbers. It takes the first line for a header if that is named like a column of ids, or is the only line without a digit.
- **Cost:** keys that really have those forms need `--exact`. A header that resembles the keys is still imported, which adds one unused key and loses none.
- **Test:** `KeyFileTest`.
