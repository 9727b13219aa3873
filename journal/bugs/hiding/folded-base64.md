# An address passed in base64 that a calendar had folded

**Found by** a model tester. iCalendar folds a line at 75 bytes, within a group of four letters, and the word was taken to end there.

**Fix.** A word goes on behind a fold: a carriage return, a line feed and one blank.

**Wrong guess.** An earlier attempt went on behind any line's end. A token without padding then swallowed the one on the next line, whose address leaked.

**Still open.** An archive whose lines end within a group, without a fold.

**Test.** `Bodies.BaseSixtyFourIsReadAcrossTheFoldsOfACalendar`.
