# A resumed download was silently corrupt

**Found by** a model tester. A CSV named the application in its first line. wget resumed it after a gateway's restart, and an amount of 10911 became 1090911.

**Cause.** The 200 was masked to another length, and the 206 kept the application's offsets. Removing `Accept-Ranges` does not stop wget or curl.

**Fix.** A 200 to a GET with `Accept-Ranges: bytes` keeps every byte's place, unless it states a length of 16 KiB or less. That is about one TLS
record, which leaves nothing to resume.

**Cost.** In such a body a link to the application is masked, and no longer pointed at the service. A small body still changes its length, so a
client that joins part of one to a range gets it wrong. The same holds for an application that serves ranges without saying so.

**Test.** Bodies.ADownloadThatCanBeResumedKeepsEveryBytesPlace.
