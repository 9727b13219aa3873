#include "proxy/hiding/range.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <curl/curl.h>

#include "proxy/hiding/content_masker.hpp"
#include "proxy/http/codings.hpp"

namespace seawall::proxy {
namespace {

/// So much is dropped from the end of a piece that may end within an address.
constexpr std::uint64_t kMarginBytes = 16384;
/// So much is read behind the client's range, if that lets the connection be used again.
constexpr std::uint64_t kTailBytes = std::uint64_t{256} << 10;
/// What lies before a range costs its client nothing, so only a few at a time may skip more than this.
constexpr std::uint64_t kFarBytes = std::uint64_t{32} << 20;
/// None may skip more than this of what has not been searched before.
constexpr std::uint64_t kMaxSkippedBytes = std::uint64_t{1} << 30;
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

void make_whole(Head& answer) {
  answer.status = 200;
  answer.reason = "OK";
  answer.remove("Content-Range");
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

Range::Range(Head& request, const Hider& hider, const Viewer& viewer, FarRanges& far_ranges)
    : request_(request), far_ranges_(far_ranges), is_searched_(hider.is_on() && request.method != "HEAD") {
  const auto count = std::ranges::count_if(request.fields, asks_for_bytes);
  if (!is_searched_ || count == 0) return;
  allows_range_ = false;
  if (request.method != "GET") return;  // the field may say where to write
  own_fields_ = request.fields;
  constexpr std::string_view kUnit = "bytes=";
  std::string& value = std::ranges::find_if(request.fields, asks_for_bytes)->value;
  if (count == 1 && starts_ignoring_case(value, kUnit)) asked_ = parse(value.substr(kUnit.size()));
  if (!asked_) {  // several ranges, or what each server reads in its own way
    std::erase_if(request.fields, asks_for_bytes);
    return;
  }
  // Only this form suits every server. Some refuse an end or a suffix that reaches past the body.
  value = "bytes=0-";
  if (asked_->first.value_or(kMaxOffset) <= kFarBytes || !viewer.request_body.empty()) return;
  file_ = far_ranges.file_for(hider, viewer);
  ask_for_clean_piece();
}

// If the file has changed, all of it comes. The piece has margins and is searched all the same, in case its
// validator is wrong.
void Range::ask_for_clean_piece() {
  const auto [begin, end] = asked_->within(file_->size);
  const std::string* condition = request_.find("If-Range");
  if (begin <= kFarBytes || end > file_->clean_bytes || !file_->honours_if_range ||
      (condition != nullptr && *condition != file_->validator))
    return;
  sent_from_ = begin - kMarginBytes;
  std::ranges::find_if(request_.fields, asks_for_bytes)->value =
      absl::StrCat("bytes=", sent_from_, "-", std::min(end + kMarginBytes, file_->size) - 1);
  adds_if_range_ = condition == nullptr;
  if (adds_if_range_) request_.set("If-Range", file_->validator);
}

bool Range::is_same_file(const Head& answer) const {
  const std::string* validator = strong_validator(answer);
  return validator != nullptr && *validator == file_->validator && total_ == file_->size &&
         codings_of(answer).empty();
}

void Range::follow_file(const Head& answer) {
  if (!file_ || !is_counted_ || !is_whole_ || !file_->honours_if_range || !codings_of(answer).empty()) return;
  const std::string* validator = strong_validator(answer);
  if (validator == nullptr) return;
  if (!is_same_file(answer)) *file_ = {*validator, *total_};
  validator_ = *validator;
  // Each search goes twice as far as the last, so that together they take linear time.
  searches_to_ = 2 * file_->clean_bytes;
}

void Range::note_clean() {
  if (!validator_.empty() && validator_ == file_->validator && total_ == file_->size)
    file_->clean_bytes = std::max(file_->clean_bytes, at_);
}

Range::~Range() {
  end_skipping();
  if (own_fields_) request_.fields = std::move(*own_fields_);
}

// A list's page is written without a unit too, whatever was asked for. Only the body's length shows bytes.
void Range::tidy(Head& answer, std::optional<std::uint64_t> length) const {
  if (!asked_ || answer.status != 206) return;
  const std::string* field = answer.find("Content-Range");
  if (field != nullptr && starts_ignoring_case(*field, "bytes")) {
    answer.set("Content-Range",
               "bytes " + field->substr(std::min(field->find_first_not_of("= ", 5), field->size())));
  } else if (length > 0U && codings_of(answer).empty()) {
    const std::string measured = absl::StrCat(sent_from_, "-", sent_from_ + *length - 1, "/");
    if (field == nullptr || field->starts_with(measured))
      answer.set("Content-Range", "bytes " + (field == nullptr ? measured + "*" : *field));
  }
}

bool Range::needs_length(const Head& answer) const {
  const std::string* field = answer.find("Content-Range");
  return asked_ && answer.status == 206 && field != nullptr && starts_ignoring_case(*field, "bytes 0-") &&
         !codings_of(answer).empty();
}

bool Range::on_head(Head& answer, std::optional<std::uint64_t> length) {
  if (adds_if_range_) request_.remove("If-Range");
  if (answer.status == 200) on_whole_body(answer, length.value_or(0));
  if (answer.status == 206 && !on_piece(answer, length)) {
    if (sent_from_ > 0) file_->honours_if_range = false;
    return false;
  }
  follow_file(answer);
  return true;
}

bool Range::on_piece(Head& answer, std::optional<std::uint64_t> length) {
  constexpr std::string_view kUnit = "bytes ";
  const std::string* field = answer.find("Content-Range");
  if (is_searched_ && sent_from_ == 0 && begins_midway(answer)) return false;
  if (!asked_) return allows_range_ || !is_byte_range(answer);
  if (field == nullptr) return false;  // it is not the client's range, and cannot be cut to that
  if (!starts_ignoring_case(*field, kUnit)) return sent_from_ == 0 && on_unknown_unit(answer, *field);
  const std::string_view value = std::string_view(*field).substr(kUnit.size());
  const size_t slash = value.find('/');
  const std::optional<Asked> sent = parse(value.substr(0, slash));
  if (!sent || !sent->first || !sent->last) return false;
  total_ = read_offset(value.substr(slash + 1));
  at_ = *sent->first;
  if (at_ > 0 && (at_ != sent_from_ || !is_same_file(answer))) return false;
  // Some state the end, and not the last byte.
  const bool states_end = sent->last == total_ && length != *sent->last + 1 - at_;
  sent_bytes_ = *sent->last + (states_end ? 0 : 1);
  is_whole_ = at_ == 0 && *sent_bytes_ == total_;
  const bool has_doubtful_offsets = !length && needs_length(answer);
  must_decode_ = !codings_of(answer).empty() && length != *sent_bytes_;
  if (is_whole_ || must_decode_) {
    make_whole(answer);
    answer.set("Accept-Ranges", "bytes");
    is_whole_ ? answer.set("Content-Length", std::to_string(*total_)) : answer.remove("Content-Length");
  }
  if (has_doubtful_offsets || !begin_skipping()) {
    give_up();
    must_decode_ = false;
    return is_whole_;
  }
  // A server may send less than it was asked for. Its piece may then end within an address.
  if (const Span span = wanted(); *sent_bytes_ < total_ && span.begin + kMarginBytes < *sent_bytes_)
    *sent_bytes_ -= kMarginBytes;
  return wanted().begin < wanted().end || *sent_bytes_ == total_;
}

// It is never cut. Without a unit it may be bytes after all, which must not pass for the client's own.
bool Range::on_unknown_unit(Head& answer, std::string_view field) const {
  const size_t slash = field.find('/');
  if (field.empty() || absl::ascii_isalpha(field[0]) || (asked_->first == 0U && !asked_->last)) return true;
  const std::optional<Asked> sent = parse(field.substr(0, slash));
  const bool is_all =
      sent && sent->first == 0U && sent->last && *sent->last + 1 == read_offset(field.substr(slash + 1));
  if (is_all) make_whole(answer);
  return is_all || asked_->first == 0U;
}

// Some servers answer so to a range that covers the body, and would have sent the client's own.
void Range::on_whole_body(const Head& answer, std::uint64_t length) {
  if (!asked_ || length == 0 || !answer.has_item("Accept-Ranges", "bytes") ||
      !can_be_joined(request_, answer))
    return;
  sent_bytes_ = length;
  total_ = length;
  is_whole_ = true;
  if (const auto [begin, end] = wanted(); end - begin == length || !begin_skipping()) give_up();
}

bool Range::begin_skipping() {
  if (wanted().begin <= at_ + kFarBytes) return true;
  is_counted_ =
      wanted().begin <= kMaxSkippedBytes + (file_ ? file_->clean_bytes : 0) && far_ranges_.begin_skipping();
  return is_counted_;
}

void Range::end_skipping() {
  if (std::exchange(is_counted_, false)) far_ranges_.end_skipping();
}

bool Range::is_of_small_body() const {
  return is_whole_ && total_ <= kSmallBodyBytes;
}

void Range::give_up() {
  sent_bytes_.reset();
  end_skipping();
}

bool Range::can_stop_after(size_t bytes) const {
  return ends_within(bytes) && at_ + bytes >= searches_to_ && at_ + bytes + kTailBytes < *sent_bytes_;
}

Range::Span Range::Asked::within(std::uint64_t size) const {
  if (!first) return {size - std::min(size, *last), size};
  return {std::min(*first, size), std::min(last.value_or(kMaxOffset) + 1, size)};
}

Range::Span Range::wanted() const {
  const Span span = asked_->within(asked_->first ? *sent_bytes_ : total_.value_or(*sent_bytes_));
  const std::uint64_t end = std::min(span.end, *sent_bytes_);
  return {std::min(span.begin, end), end};
}

std::uint64_t Range::describe(Head& answer) const {
  const auto [begin, end] = wanted();
  const std::string total = total_ ? std::to_string(*total_) : "*";
  if (begin != 0 || end != total_) forget_digests(answer.fields);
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
  if (at_ >= begin) end_skipping();
  part.resize(std::clamp(end, start, at_) - start);
  part.erase(0, std::clamp(begin, start, at_) - start);
}

void Range::cut(Answer& answer, bool is_all) {
  if (is_all && is_of_small_body() && answer.head.find(kReplacedField) != nullptr) return;
  if (is_all && is_whole_) total_ = *sent_bytes_ = answer.body.size();
  describe(answer.head);
  cut(answer.body);
  forget_digests(answer.trailers);
}

}  // namespace seawall::proxy
