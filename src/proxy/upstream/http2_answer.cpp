#include "proxy/upstream/http2_answer.hpp"

#include <absl/strings/numbers.h>

#include <boost/beast/http/status.hpp>
#include <utility>

#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

/// A client of HTTP/1.1 can be given trailers only without a length.
Framing framing_of(const Head& head, bool ends_stream) {
  if (ends_stream) return Framing::of_length(0);
  const std::string* stated = head.find("Content-Length");
  const std::string* type = head.find("Content-Type");
  const bool has_trailers =
      head.find("Trailer") != nullptr || (type != nullptr && starts_ignoring_case(*type, "application/grpc"));
  std::uint64_t length = 0;
  if (has_trailers || stated == nullptr || !absl::SimpleAtoi(*stated, &length))
    return {Framing::Kind::chunked};
  return Framing::of_length(length);
}

}  // namespace

bool Http2Answer::add_field(std::string_view name, std::string_view value) {
  if (name == ":status") return absl::SimpleAtoi(std::string(value), &block_.status);
  block_.fields.push_back({std::string(name), std::string(value)});
  block_bytes_ += name.size() + value.size() + sizeof ": \r";
  return block_bytes_ + sizeof "\r\n0\r\n\r\n" <= kMaxHeadBytes && block_.fields.size() <= kMaxFields;
}

void Http2Answer::end_block(bool ends_stream, std::string& out) {
  if (framing_) return;  // end() takes the trailers
  Head head = std::exchange(block_, {});
  block_bytes_ = 0;
  head.reason = obsolete_reason(boost::beast::http::int_to_status(head.status));
  if (head.status < 200) return write_head(out, head, {});
  const bool has_body = !is_to_head_ && head.status != 204 && head.status != 304;
  framing_ = has_body ? framing_of(head, ends_stream) : Framing();
  const bool is_all = framing_->kind != Framing::Kind::chunked && framing_->length == 0;
  write_head(is_all ? held_back_ : out, head, *framing_);
}

void Http2Answer::add_data(std::string_view data, std::string& out) {
  if (!framing_ || data.empty()) return;
  body_bytes_ += data.size();
  if (framing_->kind == Framing::Kind::length && body_bytes_ == framing_->length) {
    held_back_ = data.back();
    data.remove_suffix(1);
  }
  write_body(out, data, *framing_, false);
}

void Http2Answer::end(std::string& out) {
  if (!framing_) return;
  has_ended_ = true;
  out += std::exchange(held_back_, {});
  write_body(out, {}, *framing_, true, block_.fields);
}

std::vector<Field> Http2Answer::take_trailers() {
  std::erase_if(block_.fields, [](const Field& field) { return !may_be_trailer(field.name); });
  return std::exchange(block_.fields, {});
}

}  // namespace seawall::proxy
