# `init` failed on a pipe, and `undo 010` undid version 8

**Found by** a model tester. `seawall init <(envsubst < mesh.toml)` had worked in 0.2.0.

**Cause.** A new check read the description, and a second read found the pipe empty. The parser of options takes a leading zero for octal.

**Fix.** The description is read once. `undo` drops leading zeros.

**Tests.** `test_init_reads_a_description_from_a_pipe`, `test_a_version_with_a_leading_zero_is_decimal`.
