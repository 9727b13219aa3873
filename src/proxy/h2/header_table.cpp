#include "proxy/h2/header_table.hpp"

#include <utility>

#include "base/bytes.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kMaxPayloadBytes = 16384;
constexpr size_t kPriorityBytes = 5;
constexpr size_t kStaticEntries = 61;

// How HPACK's instructions begin (RFC 7541, section 6).
constexpr char kLiteral = 0x00;
constexpr char kTableSize = 0x20;
constexpr char kNewEntry = 0x40;

/// `room` has the bits of the first byte that the number may use.
void append_number(std::string& out, char instruction, size_t room, size_t number) {
  out += static_cast<char>(instruction | std::min(number, room));
  if (number < room) return;
  for (number -= room; number >= 0x80; number >>= 7) out += static_cast<char>(number | 0x80);
  out += static_cast<char>(number);
}

void append_field(std::string& out, char instruction, const nghttp2_nv& field) {
  out += instruction;
  for (const ByteView text : {ByteView(field.name, field.namelen), ByteView(field.value, field.valuelen)}) {
    append_number(out, 0, 0x7f, text.size());
    out += as_text(text);
  }
}

/// Joins the run's payloads, without any padding.
nghttp2_error_code join(const FrameRun& run, std::string& joined) {
  for (std::string_view rest = run.bytes; !rest.empty();) {
    const bool is_first = rest.size() == run.bytes.size();
    const FrameHeader header = FrameHeader::read(rest);
    std::string_view payload = rest.substr(kFrameHeaderBytes, header.length);
    rest.remove_prefix(kFrameHeaderBytes + header.length);
    if (header.length > kMaxPayloadBytes) return NGHTTP2_FRAME_SIZE_ERROR;
    if (!is_first && (header.type != NGHTTP2_CONTINUATION || header.stream != run.stream))
      return NGHTTP2_PROTOCOL_ERROR;
    if (is_first && (header.flags & NGHTTP2_FLAG_PADDED) != 0) {
      if (payload.empty() || as_bytes(payload)[0] >= payload.size()) return NGHTTP2_PROTOCOL_ERROR;
      payload = payload.substr(1, payload.size() - 1 - as_bytes(payload)[0]);
    }
    joined += payload;
  }
  return NGHTTP2_NO_ERROR;
}

}  // namespace

nghttp2_error_code HeaderTable::spell_out(const FrameRun& run, std::string& frames) {
  frames.clear();
  if (error_ == NGHTTP2_NO_ERROR) error_ = rewrite(run, frames);
  return error_;
}

nghttp2_error_code HeaderTable::rewrite(const FrameRun& run, std::string& frames) {
  std::string block;
  if (const auto error = join(run, block)) return error;
  FrameHeader header = FrameHeader::read(run.bytes);
  const size_t priority = (header.flags & NGHTTP2_FLAG_PRIORITY) != 0 ? kPriorityBytes : 0;
  if (block.size() < priority) return NGHTTP2_FRAME_SIZE_ERROR;
  std::string literals;
  literals.reserve(4 * block.size());
  literals.append(block, 0, priority) += kTableSize;
  if (const auto error = decode(std::string_view(block).substr(priority), literals)) return error;

  header.flags &= NGHTTP2_FLAG_END_STREAM | NGHTTP2_FLAG_PRIORITY;
  for (std::string_view rest = literals; !rest.empty();
       header = {.type = NGHTTP2_CONTINUATION, .stream = run.stream}) {
    header.length = std::min(rest.size(), kMaxPayloadBytes);
    if (header.length == rest.size()) header.flags |= NGHTTP2_FLAG_END_HEADERS;
    frames.append(header.text()).append(rest, 0, header.length);
    rest.remove_prefix(header.length);
  }
  return NGHTTP2_NO_ERROR;
}

nghttp2_error_code HeaderTable::decode(std::string_view block, std::string& literals) {
  if (!inflater_) {
    nghttp2_hd_inflater* made = nullptr;
    if (nghttp2_hd_inflate_new(&made) != 0) throw std::bad_alloc();
    inflater_.reset(made);
    std::string entries;
    decode(std::exchange(packed_, {}), entries);
  }
  for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
    nghttp2_nv field;
    const ssize_t used =
        nghttp2_hd_inflate_hd2(inflater_.get(), &field, &flags, as_bytes(block).data(), block.size(), 1);
    if (used < 0) return NGHTTP2_COMPRESSION_ERROR;
    block.remove_prefix(used);
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0) append_field(literals, kLiteral, field);
    if (literals.size() > kMostFramesOfHead * kMaxPayloadBytes) return NGHTTP2_ENHANCE_YOUR_CALM;
  }
  nghttp2_hd_inflate_end_headers(inflater_.get());
  return NGHTTP2_NO_ERROR;
}

const std::string& HeaderTable::pack() {
  const auto inflater = std::move(inflater_);
  if (!inflater) return packed_;
  append_number(packed_, kTableSize, 0x1f, nghttp2_hd_inflate_get_max_dynamic_table_size(inflater.get()));
  for (size_t index = nghttp2_hd_inflate_get_num_table_entries(inflater.get()); index > kStaticEntries;
       --index)
    append_field(packed_, kNewEntry, *nghttp2_hd_inflate_get_table_entry(inflater.get(), index));
  packed_.shrink_to_fit();
  return packed_;
}

}  // namespace seawall::proxy
