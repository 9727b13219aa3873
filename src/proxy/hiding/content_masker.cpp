#include "proxy/hiding/content_masker.hpp"

#include <absl/strings/numbers.h>

#include <array>

#include "proxy/coding/decoder.hpp"
#include "proxy/http/codings.hpp"

namespace seawall::proxy {
namespace {

// A message's flags.
constexpr std::uint8_t kCompressed = 0x01;
constexpr std::uint8_t kKnownFlags = 0x83;

bool has_known_flags(char flags) {
  return (flags & ~kKnownFlags & 0xff) == 0;
}

bool has_magic(std::string_view bytes) {
  return !first_magic(bytes, false).bytes.empty();
}

std::string type_of(const Head& answer) {
  const std::string* field = answer.find("Content-Type");
  return field == nullptr ? "" : absl::AsciiStrToLower(field->substr(0, field->find_first_of("; \t,")));
}

bool is_framed(std::string_view type) {
  return type.starts_with("application/grpc") || type.starts_with("application/connect+");
}

/// In any other type a mask of another length could break what stands behind it.
bool is_text(std::string_view type) {
  static constexpr std::array<std::string_view, 12> kEndings = {
      "/json", "+json", "-json",      "ndjson", "jsonl",      "json-seq",
      "/xml",  "+xml",  "javascript", "yaml",   "urlencoded", "jsonlines"};
  static constexpr std::array<std::string_view, 5> kStarts = {"text/", "application/json", "application/xml",
                                                              "application/x-json", "application/x-amz-json"};
  if (is_framed(type) || type == "text/x-component") return false;  // React's rows state their lengths
  return std::ranges::any_of(kStarts, [&](std::string_view start) { return type.starts_with(start); }) ||
         std::ranges::any_of(kEndings, [&](std::string_view ending) { return type.ends_with(ending); });
}

Format format_of(std::string_view type) {
  if (is_text(type)) return Format::text;
  if (type.ends_with("msgpack")) return Format::message_pack;
  if (contains_ignoring_case(type, "cbor")) return Format::cbor;
  if (contains_ignoring_case(type, "avro")) return Format::avro;
  if (contains_ignoring_case(type, "thrift")) return Format::thrift;
  const bool is_plain_grpc = is_framed(type) && !contains_ignoring_case(type, "+");
  return is_plain_grpc || contains_ignoring_case(type, "proto") ? Format::protobuf : Format::unknown;
}

/// Only the binary formats that are known to have none are edited.
bool may_have_checksum(std::string_view type) {
  static constexpr std::array<std::string_view, 5> kWithout = {"bson", "java-serialized", "/pdf", "/jpeg",
                                                               "/gif"};
  return !is_framed(type) && std::ranges::none_of(kWithout, [&](std::string_view name) {
    return contains_ignoring_case(type, name);
  });
}

/// Servers give these to any body, also to one that states the lengths of its parts.
bool is_default(std::string_view type) {
  return type.empty() || type == "text/plain" || type == "text/html";
}

/// JSON or markup. No protocol buffer begins so.
bool begins_delimited_text(std::string_view bytes) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (bytes.starts_with(kByteOrderMark)) bytes.remove_prefix(kByteOrderMark.size());
  if (bytes.substr(0, 1).find_first_of("{[<") == 0) return true;
  // A line feed is a tag too, so behind one the sign must be surer. Templates often leave one.
  bytes.remove_prefix(std::min(bytes.find_first_not_of(" \t\r\n"), bytes.size()));
  return starts_ignoring_case(bytes, "<!doctype") || starts_ignoring_case(bytes, "<html") ||
         bytes.starts_with("<?xml");
}

}  // namespace

bool is_byte_range(const Head& answer) {
  const auto starts = [&](std::string_view name, std::string_view start) {
    const std::string* field = answer.find(name);
    return field != nullptr && starts_ignoring_case(*field, start);
  };
  return answer.status == 206 &&
         (starts("Content-Range", "bytes") || starts("Content-Type", "multipart/byteranges"));
}

bool begins_midway(const Head& answer) {
  const std::string* range = answer.find("Content-Range");
  return is_byte_range(answer) && (range == nullptr || !starts_ignoring_case(*range, "bytes 0-"));
}

// Servers give ranges without saying so.
bool may_be_resumed(const Head& request, const Head& answer) {
  if (answer.status != 200 || request.method != "GET") return false;
  if (const std::string type = type_of(answer); type == "text/event-stream" || is_framed(type)) return false;
  const std::string* field = answer.find("Content-Length");
  std::uint64_t length = 0;
  return field == nullptr || !absl::SimpleAtoi(*field, &length) || length > kSmallBodyBytes ||
         !codings_of(answer).empty();
}

ContentMasker::ContentMasker(const Hider& hider, const Viewer& viewer, const Head& head, bool is_small)
    : hider_(&hider),
      viewer_(&viewer),
      archives_(hider, viewer),
      text_(hider, viewer),
      was_on_(hider.is_on()) {
  has_fixed_length_ = is_byte_range(head) || (!is_small && may_be_resumed(viewer.request, head));
  const std::string type = type_of(head);
  const Format format = format_of(type);
  text_.options = {.keeps_length = has_fixed_length_ || (!type.empty() && format != Format::text),
                   .format = format,
                   .may_have_checksum = format == Format::unknown && may_have_checksum(type)};
  has_default_type_ = is_default(type);
  is_framed_ = is_framed(type) && !begins_midway(head);
  if (!is_framed_) return;
  is_in_base64_ = type.starts_with("application/grpc-web-text");
  for (const char* name : {"grpc-encoding", "Connect-Content-Encoding"}) {
    if (const std::string* coding = head.find(name); coding != nullptr && *coding != "identity")
      message_coding_ = *coding;
  }
}

void ContentMasker::fix_length() {
  has_fixed_length_ = text_.options.keeps_length = true;
}

bool ContentMasker::mask(std::string& part, bool is_last) {
  if (!part.empty() && std::exchange(has_default_type_, false) && !begins_delimited_text(part)) fix_length();
  if (!is_within_message()) text_.options.has_checksum = archives_.has_checksum();
  return search(part, is_last) && !text_.is_spoiled();
}

bool ContentMasker::search(std::string& part, bool is_last) {
  if (is_framed_ && !was_on_) return !hider_->is_on();  // its messages have not been followed
  if (is_in_base64_) return search_base64_frames(part, is_last);
  return search_bytes(part, is_last);
}

bool ContentMasker::search_base64_frames(std::string& part, bool is_last) {
  if (!base64_frames_) {
    held_ += std::exchange(part, {});
    if (held_.size() < Base64Frames::kTellingLetters && !is_last) return true;
    part = std::exchange(held_, {});
    if (!Base64Frames::begins_frame(part)) {  // an error page
      is_in_base64_ = is_framed_ = false;
      text_.options.format = Format::unknown;
      return search_bytes(part, is_last);
    }
    base64_frames_.emplace();
    fix_length();
  }
  if (!base64_frames_->decode(part) || !search_bytes(part, is_last)) return false;
  base64_frames_->encode(part, is_last && !is_busy());
  return true;
}

bool ContentMasker::search_bytes(std::string& part, bool is_last) {
  if (is_within_message()) return search_messages(part, is_last);
  if (is_framed_) leave_out_compressed(part);
  if (!archives_.step(part, is_last)) return false;
  const bool ends_message = is_framed_ && unread_ahead_ == 0 && header_ahead_.empty() && !is_busy();
  if (ends_message && !archives_.release(part)) return false;
  is_last = is_last && !is_busy();
  if (!is_framed_) {
    text_.mask(part, is_last);
    return true;
  }
  messages_ = std::exchange(part, {});
  unread_messages_ = messages_;
  return search_messages(part, is_last);
}

bool ContentMasker::search_messages(std::string& part, bool is_last) {
  if (is_within_message() && !(compressed_ ? step_compressed(part) : follow_file(std::nullopt, part)))
    return false;
  if (!mask_messages(unread_messages_, part)) return false;
  if (!is_within_message()) std::string().swap(messages_);
  if (!is_last || is_busy()) return true;
  if (held_.size() > kMessageHeaderBytes || !masked_.empty()) return false;
  std::string rest = std::exchange(held_, {});
  text_.mask(rest, true);
  part += rest;
  return true;
}

// A message's own coding would pass for an archive.
void ContentMasker::leave_out_compressed(std::string_view part) {
  for (size_t at = 0; at < part.size();) {
    const size_t passed = std::min<std::uint64_t>(unread_ahead_, part.size() - at);
    at += passed;
    unread_ahead_ -= passed;
    if (at < part.size()) header_ahead_ += part[at++];
    if (header_ahead_.size() < kMessageHeaderBytes) continue;
    const std::string header = std::exchange(header_ahead_, {});
    const bool is_frame = has_known_flags(header[0]);
    unread_ahead_ = is_frame ? message_length(header) : UINT64_MAX;
    if (is_frame && (header[0] & kCompressed) != 0) archives_.leave_out(at, unread_ahead_);
  }
}

bool ContentMasker::mask_messages(std::string_view& input, std::string& out) {
  while (!input.empty() && !is_within_message()) {
    if (unread_ == 0) {
      if (held_.empty() && !has_known_flags(input[0])) {  // an error page
        is_framed_ = false;
        text_.options.format = Format::unknown;
        std::string rest(input);
        text_.mask(rest, false);
        out += rest;
        return true;
      }
      const std::string_view more = input.substr(0, kMessageHeaderBytes - held_.size());
      input.remove_prefix(more.size());
      if (held_.append(more).size() < kMessageHeaderBytes) break;
      unread_ = message_length(held_);
      if ((held_[0] & kCompressed) == 0 || unread_ == 0) out += std::exchange(held_, {});
      is_copied_ = unread_ <= CompressedMessage::kMaxBytes;
      if (!is_copied_ && (!held_.empty() || (file_ && file_->archives().is_within_archive()))) return false;
      continue;
    }
    std::string part(input.substr(0, unread_));
    input.remove_prefix(part.size());
    unread_ -= part.size();
    if (held_.empty()) {
      if (!mask_plain(std::move(part), out)) return false;
    } else {
      held_ += part;
      if (unread_ == 0 && !begin_compressed()) return false;
    }
  }
  return true;
}

// A message that may carry an archive on waits until it is whole, since only then is its field known.
bool ContentMasker::mask_plain(std::string part, std::string& out) {
  constexpr size_t kTellingBytes = size_t{16} << 10;  // a file begins near its message's start
  const bool waits = file_ && file_->archives().is_within_archive();
  if (is_copied_) {
    const bool was_short = copy_.size() < kTellingBytes;
    copy_ += part;
    if (!file_ && was_short && copy_.size() >= kTellingBytes) is_copied_ = has_magic(copy_);
    if (!is_copied_) std::string().swap(copy_);
  }
  text_.mask(part, unread_ == 0);
  (waits ? masked_ : out) += part;
  return unread_ > 0 || follow_file(std::exchange(copy_, {}), out);
}

bool ContentMasker::follow_file(std::optional<std::string_view> message, std::string& out) {
  if (!file_ && has_magic(message.value_or(""))) file_ = std::make_unique<StreamedFile>(*hider_, *viewer_);
  if (file_) {
    file_bytes_ += message.value_or("").size();
    if (!(message ? file_->add(*message) : file_->step()) || file_->archives().is_too_costly(file_bytes_))
      return false;
  }
  if (!is_within_message()) out += std::exchange(masked_, {});
  return true;
}

bool ContentMasker::begin_compressed() {
  std::unique_ptr<Decoder> decoder = Decoder::of(message_coding_);
  if (!decoder) return false;
  compressed_ = std::make_unique<CompressedMessage>(*hider_, *viewer_, std::move(decoder),
                                                    std::string_view(held_).substr(kMessageHeaderBytes));
  return true;
}

// Each message says for itself whether it is compressed, so one that names an address can leave plain.
bool ContentMasker::step_compressed(std::string& out) {
  const size_t decoded_before = compressed_->decoded_bytes();
  if (!compressed_->step(text_)) return false;
  decoded_in_messages_ += compressed_->decoded_bytes() - decoded_before;
  if (!compressed_->is_done()) return true;
  const std::unique_ptr<CompressedMessage> searched = std::move(compressed_);
  masked_ = std::exchange(held_, {});
  if (searched->has_changed()) {
    if (has_fixed_length_) return false;
    masked_.assign(1, static_cast<char>(masked_[0] & ~kCompressed));
    append_little_endian(masked_, __builtin_bswap32(searched->masked().size()), 4);
    masked_ += searched->masked();
  }
  return follow_file(searched->masked(), out);
}

}  // namespace seawall::proxy
