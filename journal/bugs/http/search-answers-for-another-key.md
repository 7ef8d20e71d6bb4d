# The status page's search answered for another key

- **Shows:** close the key `Widget Co.`, commit `Widget Co`, and search for the first with a surrounding space. The page said "COMMITTED. This is final."
  A search for a committed `ACME Inc.` with a space got `NOT_FOUND`, and an ACL on a key prefix turned any padded search into a permission error.
- **Cause:** the search looked up the raw text and the text without whitespace, quotes and punctuation, and answered for whichever was stored.
  It never tried the text without only its whitespace, and needed permission for both.
- **Options:** answering only for the exact text is simplest, but a pasted key often has an invisible trailing space, and would be `NOT_FOUND`.
  Adding the trimmed text as a third candidate fixes the example, but still answers for `Widget Co` when `Widget Co.` is unused.
- **Fix:** only the exact and the trimmed text can be answered, and the second carries a note that shows both. The fully stripped key is
  only named in an error. A candidate that the principal may not describe is left out.
- **Test:** `HttpIT.searchAnswersOnlyForTheEnteredKey`. `answersForPastedTextOrNamesItsAmbiguity` expected `COMMITTED` for a quoted key, which is this bug; it now expects the suggestion.
