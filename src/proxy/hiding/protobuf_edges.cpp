#include "proxy/hiding/protobuf_edges.hpp"

#include <algorithm>
#include <utility>

namespace seawall::proxy {
namespace {

constexpr size_t kMaxDepth = 100;
/// A tag and a length of one byte each.
constexpr std::uint64_t kShortHeader = 2;

}  // namespace

void ProtobufEdges::read(std::string_view bytes, std::vector<Edge>& edges) {
  const std::uint64_t start = at_;
  const std::uint64_t end = start + bytes.size();
  while (at_ < end) {
    if (at_ < skip_to_) {
      at_ = std::min(skip_to_, end);
    } else {
      take(bytes[at_++ - start], edges);
    }
    while (at_ == levels_.back().end) {
      levels_.pop_back();
      const Level& parent = levels_.back();
      if (parent.has_edges()) edges.push_back({at_, parent.is_sure()});
      expects_ = Expects::tag;
      varint_ = shift_ = 0;
    }
  }
}

void ProtobufEdges::take(std::uint8_t byte, std::vector<Edge>& edges) {
  Level& level = levels_.back();
  const bool is_space = byte >= '\t' && byte <= '\r';
  level.is_binary |= byte < ' ' && (!is_space || at_ - level.start == kShortHeader);
  level.opens_with_space |= is_space && at_ - level.start == 1;
  if (shift_ >= 64) return give_up();
  varint_ |= std::uint64_t{byte & 0x7fU} << shift_;
  shift_ += 7;
  if (byte >= 0x80) return;
  shift_ = 0;
  const std::uint64_t value = std::exchange(varint_, 0);
  const Expects expected = std::exchange(expects_, Expects::tag);
  if (expected == Expects::tag) take_tag(value);
  if (expected == Expects::length) open_field(value, edges);
}

void ProtobufEdges::give_up() {
  skip_to_ = levels_.back().end;
  if (levels_.size() == 1) plausible_bytes_ = at_;
}

void ProtobufEdges::take_tag(std::uint64_t tag) {
  if (tag >> 3 == 0) return give_up();
  switch (tag & 7) {
    case 0:
      expects_ = Expects::number;
      break;
    case 2:
      expects_ = Expects::length;
      break;
    case 1:
    case 5:
      skip_to_ = std::min(at_ + ((tag & 7) == 1 ? 8 : 4), levels_.back().end);
      break;
    default:
      give_up();
  }
}

void ProtobufEdges::open_field(std::uint64_t length, std::vector<Edge>& edges) {
  const Level parent = levels_.back();
  if (length > parent.end - at_ || at_ + length == UINT64_MAX || levels_.size() > kMaxDepth) return give_up();
  const bool opens_nested = !levels_.front().is_doubted && at_ - parent.start == kShortHeader;
  if (parent.has_edges() || opens_nested) edges.push_back({at_, parent.is_sure()});
  levels_.push_back({at_, at_ + length});
}

}  // namespace seawall::proxy
