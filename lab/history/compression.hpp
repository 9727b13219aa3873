#pragma once

#include <string>
#include <string_view>

namespace seawall::lab::history {

/// One zstd frame, with a checksum.
std::string compress(std::string_view bytes);
/// Throws InputError if the frame is damaged, or would come to over 1 GiB.
std::string decompress(std::string_view frame);

}  // namespace seawall::lab::history
