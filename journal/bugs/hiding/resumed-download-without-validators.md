# A masked download was resumed at the wrong offset, again

**Found by** a model tester. Flask's `send_file` serves ranges, and its 200 has neither `Accept-Ranges` nor `Last-Modified`. The 200 got the short mask and the 206 the padded one, so `curl -C -` made up a row.

**Cause.** The masker guessed from a 200's headers whether ranges exist. [The earlier fix](resumed-file-is-shifted.md) only added a sign to that guess.

**Fix.** Every 200 to a GET keeps its length, unless it is an event stream or is known to be within 16 KiB before its head leaves. A small body of unknown length is searched with padded masks first, and again once it has ended. Since a small body may thus leave in either form, a range of one that was masked gets the whole body.

**Cost.** In a longer response to a GET, a link to the application is zeroed and not pointed at the service. A chunked response to a GET is copied once, up to 16 KiB.

**A gap in that fix.** If a server stalled for a second within a small file, a padded range left before the address was seen. A small body that cannot be held to its end now comes whole too.

**Tests.** `Bodies.SoDoesOneWhoseServerDoesNotSayThatItCanBe`, `Ranges.ASmallBodyThatIsMaskedComesWhole`, `Ranges.ASmallBodyThatStallsComesWhole`.
