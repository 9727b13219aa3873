// Finds short strings behind their lengths, as MessagePack, CBOR, Avro, Thrift and Java write them. The
// length and the byte after the string may be those of digits. Only the bytes nearby are looked at.
#pragma once

#include "proxy/hiding/format.hpp"

namespace seawall::proxy {

/// Appends their edges, in no order. `offset` is that of the bytes within the whole.
void find_prefixed_strings(std::string_view bytes, std::uint64_t offset, Format format,
                           std::vector<Edge>& edges);

}  // namespace seawall::proxy
