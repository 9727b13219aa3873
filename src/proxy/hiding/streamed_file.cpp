#include "proxy/hiding/streamed_file.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace seawall::proxy {
namespace {

struct BytesField {
  std::uint32_t tag = 0;
  std::string_view bytes;
};

/// With that tag, if one is given. Empty if it has none, or is no protocol buffer.
BytesField longest_field(std::string_view message, std::optional<std::uint32_t> wanted = std::nullopt) {
  using Wire = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(as_bytes(message).data(), static_cast<int>(message.size()));
  BytesField longest;
  while (input.CurrentPosition() < std::ssize(message)) {
    const std::uint32_t tag = input.ReadTag();
    if (Wire::GetTagWireType(tag) != Wire::WIRETYPE_LENGTH_DELIMITED) {
      if (!Wire::SkipField(&input, tag)) return {};
      continue;
    }
    int length = 0;
    if (!input.ReadVarintSizeAsInt(&length) || !input.Skip(length)) return {};
    if (tag == wanted.value_or(tag) && length > std::ssize(longest.bytes))
      longest = {tag, message.substr(input.CurrentPosition() - length, length)};
  }
  return longest;
}

}  // namespace

bool StreamedFile::add(std::string_view message) {
  constexpr size_t kMaxDepth = 8;
  if (archives_.is_within_archive()) {
    for (const std::uint32_t tag : tags_) message = longest_field(message, tag).bytes;
    return search(std::string(message));
  }
  for (tags_.clear(); tags_.size() < kMaxDepth;) {
    const BytesField field = longest_field(message);
    if (field.bytes.empty()) break;
    tags_.push_back(field.tag);
    message = field.bytes;
  }
  return search(std::string(message));
}

bool StreamedFile::search(std::string piece) {
  return archives_.step(piece, false);
}

}  // namespace seawall::proxy
