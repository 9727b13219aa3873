#include "proxy/request/outcome.hpp"

#include <absl/strings/str_split.h>

#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

constexpr char kTrailersFlag = '\x80';

std::vector<Field> fields_in(const std::string& text) {
  std::vector<Field> fields;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::pair<absl::string_view, absl::string_view> field =
        absl::StrSplit(line, absl::MaxSplits(':', 1));
    fields.push_back({std::string(field.first), std::string(absl::StripAsciiWhitespace(field.second))});
  }
  return fields;
}

}  // namespace

Outcome Outcome::of(const Answer& answer) {
  OutcomeReader reader(answer.head);
  reader.add(answer.body);
  reader.end(answer.trailers);
  return reader.outcome();
}

OutcomeReader::OutcomeReader(const Head& head)
    : outcome_{head.status}, rpc_(head.status < 300 ? rpc_of(head) : Rpc::none) {
  if (rpc_ != Rpc::none) outcome_.status = failure_status(head).value_or(head.status);
}

void OutcomeReader::add(std::string_view part) {
  if (rpc_ == Rpc::grpc_web) {
    add_frames(part);
  } else if (rpc_ == Rpc::grpc_web_text) {
    std::string bytes(part);
    if (!base64_.decode(bytes)) return void(rpc_ = Rpc::none);
    add_frames(bytes);
    base64_.encode(bytes, false);  // which lets go of the letters
  } else {
    has_message_ |= !part.empty();
  }
}

void OutcomeReader::add_frames(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t passed = std::min<std::uint64_t>(skipped_, bytes.size());
    skipped_ -= passed;
    bytes.remove_prefix(passed);
    if (bytes.empty()) return;
    frame_ += bytes.front();
    bytes.remove_prefix(1);
    if (frame_.size() < kMessageHeaderBytes) continue;
    const std::uint64_t length = message_length(std::string_view(frame_).substr(0, kMessageHeaderBytes));
    if (frame_[0] != kTrailersFlag || length > kMaxHeadBytes) {
      has_message_ = true;
      skipped_ = length;
      frame_.clear();
    } else if (frame_.size() == kMessageHeaderBytes + length) {
      end(fields_in(std::exchange(frame_, {}).substr(kMessageHeaderBytes)));
    }
  }
}

void OutcomeReader::end(const std::vector<Field>& trailers) {
  if (std::exchange(rpc_, Rpc::none) == Rpc::none) return;
  Head head{.status = 200, .fields = trailers};
  const std::optional<int> status = failure_status(head);
  if (!status) return;
  outcome_.status = *status;
  head.set("Content-Type", "application/grpc");
  if (!has_message_) late_head_ = std::move(head);
}

}  // namespace seawall::proxy
