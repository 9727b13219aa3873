# A rule's note can drive another operator's terminal

**Found by** a model tester. U+009B, which starts an escape sequence, passed through `rules history`.

**Cause.** Tables replaced only ASCII's controls. **Fix.** They replace U+0080 to U+009F too, at no cost worth measuring.

**Test.** `test_a_note_cannot_drive_the_terminal`.
