# In grpc-web-text, protobuf's tags and lengths were read as digits

**Found by** a model tester. An address before field 6 or 7 left under a 200, and a customer's `10.0.0.4` before such a tag was masked for `10.0.0.40`. An address also left in a compressed message, and where a flush had put padding within it.

**Cause.** The body was searched like any base64, whose bytes are taken for text.

**Fix.** It is decoded and searched as gRPC's frames, archives and compressed messages included. Only the letters whose value has changed are written anew. A body that does not begin like a frame is an error page.

**Cost.** One that begins with a frame and then ceases to be base64 is withheld. So is a compressed message that names an address.

**Left,** by reading: protobuf in other base64, such as `grpc-status-details-bin`, is still read as text. Nothing there declares its format.

**Tests.** tests/faults/test_grpc_web.py, and `Archives.AreSearchedAndStringsMaskedInGrpcWebTextHoweverItIsCutAndPadded`.
