# Resolving by an explicit list

This supersedes [freeing keys in bulk](freeing-keys-in-bulk.md), and the fixes in the bug entries on exports of keys and on the recipe.

**Problem.** 0.3.0 freed a lost key if an export of the application's records had no trace of it. Eleven rules tried to tell whether the export was whole, new
and spelled alike. A copy of an export from just before the loss still freed a paid key, since it has the same bytes as a true one. No rule can detect a missing row.

| Option | Result |
| --- | --- |
| More rules | Cannot work, as above |
| Keep exports for `done` only | Safe, but keeps the guessing of columns, accounts and services for a lookup that the operator must do anyway |
| `resolve-all not-run FILE` for lines picked from `lost` | Scripts for 0.3.0 pass that command the whole list. Only a heading would stand between them and freeing everything, so the form is refused |
| One list, with an outcome for each attempt | Chosen. src/ has about 950 lines fewer, and a claim no longer hashes its key twice or copies the last success into its note |

**Choices within it.**
- Every key in the CSV is a JSON string. Marking only those that look like formulas or numbers would make a lookup miss just those few, and the operator would call them not run.
- A row whose key the list cannot show exactly is not freed, for the same reason. The API does not check this.
- An id listed while the request's gateway is silent differs from a later one. That gateway may wake, send the request and restart after the operator has looked. 0.3.0 used the file's time for this.
- Answers are tried at the gateway before the first change, so one bad row in the last thousand changes nothing.
- A row that is already so is no error, so an interrupted command can be run again.

**What is given up.** Nothing warns an operator who writes `not-run` from old records. That is now their word, as it always was with `resolve`.

**Measured.** 10,000 lost keys, a third of them with answers, with three origins and other tests on three cores. In three runs `lost --csv` took 1.2 to 1.4 s and
`resolve-all` 1.7 to 2.1 s, and a retry of each key got what its row said.

Of 68 ways to save or spoil one list, 41 gave the same result, and 2 changed an answer's own cells and were seen to differ. 25 were refused with the cause. Two of those were
fair: a status saved as `201.0` or `2.01E+02`. A status is now read as any number.

**Tests.** tests/faults/test_resolving.py and `OutcomeList.*`. `just_before_the_loss` frees the key on 0.3.0.
