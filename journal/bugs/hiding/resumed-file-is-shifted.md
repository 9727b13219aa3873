# A resumed download was joined two bytes off

**Found by** a model tester, also in 0.2.0. Rack serves ranges without saying `Accept-Ranges`. A file that named an origin got the short mask when whole, and the padded one in a range, so `curl -C -` made up a row.

**Fix.** An answer to GET over 16 KiB that states its length and `Last-Modified` counts as a file too, and every byte keeps its place.

**Passed over.** An `ETag` as the sign: Rails and Express put one on all their JSON, whose links would stop working.

**Cost.** In such an answer a link to the application is zeroed, and not pointed at the service.

**Test.** `Ranges.AFileKeepsItsPlacesThoughItsServerOffersNoRanges`.
