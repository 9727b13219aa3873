#include "filter/watch/pcapng.hpp"

namespace seawall::filter {
namespace {

constexpr uint32_t kSectionBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceBlock = 1;
constexpr uint32_t kPacketBlock = 6;
constexpr uint32_t kByteOrderMark = 0x1a2b3c4d;
constexpr uint16_t kEthernetLink = 1;
constexpr uint16_t kCommentOption = 1;

/// In this machine's byte order, which the section's mark declares.
template <class... Number>
std::string fields(Number... numbers) {
  return (std::string(reinterpret_cast<const char*>(&numbers), sizeof(numbers)) + ...);
}

std::string padded(std::string_view bytes) {
  return std::string(bytes).append(-bytes.size() % 4, '\0');
}

}  // namespace

Pcapng::Pcapng() {
  add_block(kSectionBlock, fields(kByteOrderMark, uint16_t{1}, uint16_t{0}, int64_t{-1}));
  add_block(kInterfaceBlock, fields(kEthernetLink, uint16_t{0}, uint32_t{0}));
}

void Pcapng::add(uint64_t unix_us, std::string_view captured, uint32_t frame_bytes,
                 std::string_view comment) {
  add_block(kPacketBlock,
            fields(uint32_t{0}, static_cast<uint32_t>(unix_us >> 32), static_cast<uint32_t>(unix_us),
                   static_cast<uint32_t>(captured.size()), frame_bytes) +
                padded(captured) + fields(kCommentOption, static_cast<uint16_t>(comment.size())) +
                padded(comment) + fields(uint32_t{0}));
}

void Pcapng::add_block(uint32_t type, const std::string& body) {
  const auto size = static_cast<uint32_t>(body.size() + 3 * sizeof(uint32_t));
  file_ += fields(type, size) + body + fields(size);
}

}  // namespace seawall::filter
