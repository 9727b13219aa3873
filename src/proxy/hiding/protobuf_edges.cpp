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
    while (at_ == levels_.back().end) close_field(edges);
  }
}

std::vector<std::uint64_t> ProtobufEdges::ties(bool is_last) const {
  std::vector<std::uint64_t> all = ties_;
  if (is_last && !is_whole()) return all;
  for (const Level& level : levels_) all.insert(all.end(), level.unproven.begin(), level.unproven.end());
  return all;
}

void ProtobufEdges::forget_ties_up_to(std::uint64_t offset) {
  const auto is_past = [offset](std::uint64_t tie) { return tie <= offset; };
  std::erase_if(ties_, is_past);
  for (Level& level : levels_) std::erase_if(level.unproven, is_past);
}

void ProtobufEdges::note_edge(bool is_likely, std::vector<Edge>& edges) {
  Level& level = levels_.back();
  if (level.has_edges() || is_likely) {
    edges.push_back({at_, level.is_sure()});
  } else {
    level.unproven.push_back(at_);
  }
}

void ProtobufEdges::close_field(std::vector<Edge>& edges) {
  const std::vector<std::uint64_t>& unproven = levels_.back().unproven;
  if (is_between_fields()) ties_.insert(ties_.end(), unproven.begin(), unproven.end());
  levels_.pop_back();
  note_edge(false, edges);
  expects_ = Expects::tag;
  varint_ = shift_ = 0;
}

void ProtobufEdges::take(std::uint8_t byte, std::vector<Edge>& edges) {
  Level& level = levels_.back();
  const bool is_space = byte >= '\t' && byte <= '\r';
  level.is_binary |= byte < ' ' && (!is_space || at_ - level.start == kShortHeader);
  level.opens_with_space |= is_space && at_ - level.start == 1;
  if (level.is_binary) {
    for (const std::uint64_t offset : std::exchange(level.unproven, {}))
      edges.insert(std::ranges::upper_bound(edges, offset, {}, &Edge::offset), {offset, true});
  }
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
  levels_.back().unproven.clear();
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
      skip_to_ = at_ + ((tag & 7) == 1 ? 8 : 4);
      if (skip_to_ > levels_.back().end) give_up();
      break;
    default:
      give_up();
  }
}

void ProtobufEdges::open_field(std::uint64_t length, std::vector<Edge>& edges) {
  const Level& parent = levels_.back();
  if (length > parent.end - at_ || at_ + length == UINT64_MAX || levels_.size() > kMaxDepth) return give_up();
  const bool opens_nested = !levels_.front().is_doubted && at_ - parent.start == kShortHeader;
  note_edge(opens_nested, edges);
  levels_.push_back({at_, at_ + length});
}

}  // namespace seawall::proxy
