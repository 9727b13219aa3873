# Ordinary exports were refused

**Found by** a model tester. Five good files failed: a heading with a dot, a heading row that begins with `#`, a comma in a label or a comment, and one line of JSON with `asn`.

**Fix.** Labels and comments are cut before cells are split. A row that holds the name given to `--column` is a heading. Spamhaus's format has more than one line. It costs nothing.

**Test.** `ListFile.OrdinaryExportsAreRead`.
