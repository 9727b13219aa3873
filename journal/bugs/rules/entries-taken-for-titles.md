# A list's first entries were taken for titles

**Found by** a model tester. Four files of three entries gave one or two rules, and no error.

**Cause.** Only the first word of one cell was looked at. A quote in the middle of a cell also opened a quoted field.

**Fix.** A skipped line that holds an address anywhere refuses the file. A label is cut off before cells are split, and a quote counts only at a cell's start.

**Cost.** A title with an address in it now needs a `#`.

**Test.** `ListFile.NoEntryIsTakenForATitle`.
