# A mask moved the bytes of a protocol buffer, and an amount read as 0

**Found by** a model tester. With no `Content-Type`, or Flask's `text/html`, a receipt came two bytes shorter under its old length prefix. It parsed, and had no amount.

**Cause.** A mask was padded only behind a control byte. A first string of 32 to 126 bytes has none before it.

**Fix.** The types that servers give by default prove nothing, so under them only a body that begins as JSON or markup may change its length. That also covers text that states its own lengths, such as PHP's `serialize`. In any text, a control byte in the same part pads the mask, and one in a later part cuts the response.

**Passed over.** Shortening a plain sentence when no digit stands before the address. It would have kept 14 tests' expectations, but is one more guess.

**Wrong guess.** At first no blank could stand before the markup. A model tester showed that templates often begin with a line feed, and their forms' links were zeroed. Behind blanks, `<!DOCTYPE`, `<html` and `<?xml` now count.

**Cost.** A plain sentence now reads `000.0.0.0`, and its links are not pointed at the service.

**Tests.** `Bodies.UnderAServersDefaultTypeOnlyJsonAndMarkupChangeTheirLength`, `Bodies.AByteThatNoTextHasPadsAMaskOrComesTooLate`.
