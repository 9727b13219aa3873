#include "proxy/hiding/range.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <curl/curl.h>

#include "proxy/hiding/content_masker.hpp"
#include "proxy/http/codings.hpp"

namespace seawall::proxy {
namespace {

/// A small body is then always asked for whole, since its masks may change its length.
constexpr std::uint64_t kLeadBytes = kSmallBodyBytes;
/// So much is read behind the client's range, if that lets the connection be used again.
constexpr std::uint64_t kTailBytes = std::uint64_t{256} << 10;
/// No client can have the application send more than this for nothing.
constexpr std::uint64_t kCodedLeadBytes = std::uint64_t{32} << 20;
constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 62;

std::optional<std::uint64_t> read_offset(std::string_view digits) {
  std::uint64_t offset = 0;
  if (digits.empty() || !std::ranges::all_of(digits, absl::ascii_isdigit)) return std::nullopt;
  return absl::SimpleAtoi(std::string(digits), &offset) ? std::min(offset, kMaxOffset) : kMaxOffset;
}

bool asks_for_bytes(const Field& field) {
  return (field.is("Range") || field.is("Request-Range")) && contains_ignoring_case(field.value, "bytes");
}

/// A tag or date which says that another answer with it has the same bytes (RFC 9110, 8.8).
const std::string* strong_validator(const Head& answer) {
  constexpr time_t kSettledSeconds = 60;
  if (const std::string* tag = answer.find("ETag")) return tag->starts_with('"') ? tag : nullptr;
  const auto time_of = [&](std::string_view name) {
    const std::string* date = answer.find(name);
    return date == nullptr ? -1 : curl_getdate(date->c_str(), nullptr);
  };
  const time_t changed = time_of("Last-Modified");
  return changed >= 0 && changed + kSettledSeconds <= time_of("Date") ? answer.find("Last-Modified")
                                                                      : nullptr;
}

bool can_be_joined(const Head& request, const Head& answer) {
  const std::string* validator = strong_validator(answer);
  const std::string* wanted = request.find("If-Range");
  return validator != nullptr && (wanted == nullptr || *wanted == *validator);
}

void forget_digests(std::vector<Field>& fields) {
  std::erase_if(fields,
                [](const Field& field) { return field.is("Content-MD5") || field.is("Content-Digest"); });
}

}  // namespace

std::optional<Range::Asked> Range::parse(std::string_view bounds) {
  const size_t dash = bounds.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  const Asked asked{read_offset(bounds.substr(0, dash)), read_offset(bounds.substr(dash + 1))};
  const bool is_valid = asked.first ? (asked.last ? *asked.first <= *asked.last : dash + 1 == bounds.size())
                                    : dash == 0 && asked.last;
  return is_valid ? std::optional(asked) : std::nullopt;
}

Range::Range(Head& request, bool is_searched) : request_(request) {
  const auto count = std::ranges::count_if(request.fields, asks_for_bytes);
  if (!is_searched || count == 0 || request.method == "HEAD") return;
  allows_range_ = false;
  if (request.method != "GET" && request.method != "POST") return;  // the field may say where to write
  own_fields_ = request.fields;
  constexpr std::string_view kUnit = "bytes=";
  std::string& value = std::ranges::find_if(request.fields, asks_for_bytes)->value;
  if (count == 1 && starts_ignoring_case(value, kUnit)) asked_ = parse(value.substr(kUnit.size()));
  if (!asked_) {  // several ranges, or what each server reads in its own way
    std::erase_if(request.fields, asks_for_bytes);
    return;
  }
  // Only this form suits every server. Some refuse an end or a suffix that reaches past the body.
  const std::uint64_t first = asked_->first.value_or(0);
  sent_from_ = first <= kCodedLeadBytes ? 0 : first - kLeadBytes;
  value = absl::StrCat("bytes=", *sent_from_, "-");
}

Range::~Range() {
  if (own_fields_) request_.fields = std::move(*own_fields_);
}

// A list's page is written so too, whatever unit was asked for.
bool Range::counts_bytes(const Head& answer, std::string_view field, std::optional<std::uint64_t> length) {
  const std::optional<Asked> sent = parse(field.substr(0, field.find('/')));
  if (!sent || !sent->first || !sent->last) return false;
  if (length && codings_of(answer).empty()) return *length <= *sent->last - *sent->first + 1;
  const std::string* type = answer.find("Content-Type");
  return type == nullptr || !contains_ignoring_case(*type, "json");
}

void Range::tidy(Head& answer, std::optional<std::uint64_t> length) const {
  if (!sent_from_ || answer.status != 206) return;
  if (const std::string* field = answer.find("Content-Range")) {
    const bool has_unit = starts_ignoring_case(*field, "bytes");
    const size_t start = field->find_first_not_of("= ", has_unit ? 5 : 0);
    if (start != std::string::npos && (has_unit || sent_from_ != 0U || counts_bytes(answer, *field, length)))
      answer.set("Content-Range", "bytes " + field->substr(start));
  } else if (length > 0U && codings_of(answer).empty()) {
    answer.set("Content-Range", absl::StrCat("bytes ", *sent_from_, "-", *sent_from_ + *length - 1, "/*"));
  }
}

bool Range::needs_length(const Head& answer) const {
  const std::string* field = answer.find("Content-Range");
  return asked_ && answer.status == 206 && field != nullptr && starts_ignoring_case(*field, "bytes 0-") &&
         !codings_of(answer).empty();
}

bool Range::on_head(Head& answer, std::optional<std::uint64_t> length) {
  if (answer.status == 200) on_whole_body(answer, length.value_or(0));
  constexpr std::string_view kUnit = "bytes ";
  const std::string* field = answer.find("Content-Range");
  if (answer.status != 206) return true;
  if (!asked_) return allows_range_ || !is_byte_range(answer);
  if (field == nullptr) return false;  // it is not the client's range, and cannot be cut to that
  if (!starts_ignoring_case(*field, kUnit)) return sent_from_ == 0U && !is_byte_range(answer);
  const std::string_view value = std::string_view(*field).substr(kUnit.size());
  const size_t slash = value.find('/');
  const std::optional<Asked> sent = parse(value.substr(0, slash));
  if (!sent || !sent->first || !sent->last) return false;
  total_ = read_offset(value.substr(slash + 1));
  // Some state the end, and not the last byte.
  const bool states_end = sent->last == total_ && length != *sent->last + 1 - *sent->first;
  piece_ = {*sent->first, *sent->last + (states_end ? 0 : 1)};
  at_ = piece_->begin;
  is_whole_ = piece_->begin == 0 && piece_->end == total_;
  const bool has_doubtful_offsets = !length && needs_length(answer);
  must_decode_ = !codings_of(answer).empty() && length != piece_->end - piece_->begin;
  if (is_whole_ || must_decode_) {
    answer.status = 200;
    answer.reason = "OK";
    answer.remove("Content-Range");
    answer.set("Accept-Ranges", "bytes");
    is_whole_ ? answer.set("Content-Length", std::to_string(*total_)) : answer.remove("Content-Length");
  }
  if (has_doubtful_offsets || (is_whole_ && is_too_far())) {
    give_up();
    must_decode_ = false;
    return is_whole_;
  }
  // A server may send less than it was asked for. Its piece may then end within an address.
  if (const Span span = wanted(); piece_->end < total_ && span.begin + kLeadBytes < piece_->end)
    piece_->end -= kLeadBytes;
  return wanted().begin < wanted().end || piece_->end == total_;
}

// Some servers answer so to a range that covers the body, and would have sent the client's own.
void Range::on_whole_body(const Head& answer, std::uint64_t length) {
  if (sent_from_ != 0U || length == 0 || request_.method != "GET" ||
      !answer.has_item("Accept-Ranges", "bytes") || !can_be_joined(request_, answer))
    return;
  piece_ = {0, length};
  total_ = length;
  is_whole_ = true;
  if (const auto [begin, end] = wanted(); end - begin == length || is_too_far()) give_up();
}

bool Range::is_too_far() const {
  return wanted().begin > kCodedLeadBytes;
}

bool Range::can_stop_after(size_t bytes) const {
  return ends_within(bytes) && at_ + bytes + kTailBytes < piece_->end;
}

Range::Span Range::wanted() const {
  const auto [first, last] = *asked_;
  const std::uint64_t size = total_.value_or(piece_->end);
  const Span span =
      first ? Span{*first, last.value_or(kMaxOffset) + 1} : Span{size - std::min(size, *last), size};
  const std::uint64_t end = std::min(span.end, piece_->end);
  return {std::min(std::max(span.begin, piece_->begin), end), end};
}

std::uint64_t Range::describe(Head& answer) const {
  const auto [begin, end] = wanted();
  const std::string total = total_ ? std::to_string(*total_) : "*";
  if (begin != piece_->begin || end != total_) forget_digests(answer.fields);
  if (begin == end) {
    answer.status = 416;
    answer.reason = "Range Not Satisfiable";
    for (const char* name : {"Content-Encoding", "Cache-Control", "Expires"}) answer.remove(name);
    answer.set("Content-Range", "bytes */" + total);
  } else {
    answer.status = 206;
    answer.reason = "Partial Content";
    answer.set("Content-Range", absl::StrCat("bytes ", begin, "-", end - 1, "/", total));
  }
  return end - begin;
}

void Range::cut(std::string& part) {
  const auto [begin, end] = wanted();
  const std::uint64_t start = std::exchange(at_, at_ + part.size());
  part.resize(std::clamp(end, start, at_) - start);
  part.erase(0, std::clamp(begin, start, at_) - start);
}

void Range::cut(Answer& answer, bool is_all) {
  if (is_all && is_whole_) total_ = piece_->end = answer.body.size();
  describe(answer.head);
  cut(answer.body);
  forget_digests(answer.trailers);
}

}  // namespace seawall::proxy
