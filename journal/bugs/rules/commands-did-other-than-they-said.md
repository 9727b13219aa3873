# Rule commands did other than they said

**Found by** three model testers.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `rules remove` from the wrong list succeeded with `--id` or `--file`. | The check was the client's, which cannot tell a retry. | The leader checks those. | `ARemovalFromTheWrongListIsRefusedWhole` |
| `rules undo` lifted a block that another user had put back. | Any equal rule counted as unchanged. | Only one that an undo put back does. | `AnUndoLeavesLaterChangesAlone` |
| `rules backup FILE` destroyed `FILE.new`. | That was the draft's name. | The operator's files get a random draft. | `keeps_a_private_file_private` |
| `rules restore` refused a backup of four million IPv6 rules. | One call carries 60 MiB. | A larger one goes in parts. | `JoinsOnlyThePartsOfOneBackup` |
| A removed user finished a call whose head it had sent before. | Callers were admitted only at the head. | They are admitted again after the body. | `removed_writer` |
