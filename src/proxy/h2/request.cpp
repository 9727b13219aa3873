#include "proxy/h2/request.hpp"

#include <charconv>

#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

std::string_view trimmed(std::string_view value) {
  value.remove_prefix(std::min(value.find_first_not_of(" \t"), value.size()));
  return value.substr(0, value.find_last_not_of(" \t") + 1);
}

}  // namespace

H2Request::H2Request(Context& context, Fiber& fiber, const IpAddress& address, H2Link& link,
                     StreamOrder& order, StreamOrder::Place& place, H2Channel& channel, Stream& stream)
    : IncomingRequest(context, fiber, address),
      link_(link),
      order_(order),
      place_(place),
      channel_(channel),
      stream_(stream) {
  head_.version = 20;
  head_.fields.reserve(16);
}

void H2Request::add_field(std::string_view name, std::string_view value) {
  std::vector<Field>& fields = has_head_ ? trailers_ : head_.fields;
  field_bytes_ += name.size() + value.size() + sizeof ": \r";
  if (field_bytes_ > kMaxHeadBytes || fields.size() == kMaxFields) {
    fault_ = Refusal::head_too_large;
    return;
  }
  channel_.on_field(sizeof(Field) + name.size() + value.size());
  value = trimmed(value);
  const auto earlier = [&] { return std::ranges::find(fields, name, &Field::name); };
  if (has_head_) {
    if (may_be_trailer(name)) fields.push_back({std::string(name), std::string(value)});
  } else if (name == ":method") {
    head_.method = value;
  } else if (name == ":path") {
    head_.target = value;
  } else if (name == ":authority") {
    fields.push_back({"host", std::string(value)});
  } else if (name == "host" && earlier() != fields.end()) {
    if (!same_ignoring_case(earlier()->value, value)) fault_ = Refusal::malformed;
  } else if (name == "cookie" && earlier() != fields.end()) {
    earlier()->value.append("; ").append(value);
  } else if (!name.starts_with(':')) {
    fields.push_back({std::string(name), std::string(value)});
  }
}

void H2Request::end_head(bool has_body) {
  has_head_ = true;
  field_bytes_ = 0;
  if (const std::string* digits = head_.find("content-length")) {
    framing_.kind = Framing::Kind::length;
    std::from_chars(digits->data(), digits->data() + digits->size(), framing_.length);
    channel_.expect_length(framing_.length);
  } else if (has_body) {
    framing_.kind = Framing::Kind::chunked;
  }
  const std::string* expect = has_body ? head_.find("expect") : nullptr;
  expects_continue_ = expect != nullptr && same_ignoring_case(*expect, "100-continue");
}

// HTTP/1.1 has trailers only behind chunks. Those of a long body come too late to choose that.
Framing H2Request::framing() const {
  return is_long() || trailers_.empty() ? framing_ : Framing{Framing::Kind::chunked};
}

Task<std::optional<Trouble>> H2Request::read_head() {
  co_return take_input();
}

Task<bool> H2Request::invite_body() {
  if (expects_continue_) channel_.send_head({.status = 100}, std::nullopt, true);
  co_return !is_abandoned();
}

Io H2Request::try_read(size_t& bytes) {
  const Io result = stream_.try_receive();
  bytes = stream_.input.view().size();
  if (bytes > 0) place_.on_progress();
  return result == Io::closed ? Io::done : result;
}

std::optional<Trouble> H2Request::decode() {
  if (fault_) return Trouble{fault_};
  body_ += stream_.input.view();
  stream_.input.consume(stream_.input.view().size());
  is_whole_ = channel_.is_read();
  return std::nullopt;
}

bool H2Request::are_earlier_answers_delivered() const {
  if (order_.past.heard_refusals == order_.past.refusals) return true;
  link_.awaits_refusals = true;
  link_.writer.wake_soon();
  return false;
}

}  // namespace seawall::proxy
