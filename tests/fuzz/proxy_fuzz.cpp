// Bytes from a client or an application. However they are cut into reads they must parse the same, and what
// the proxy writes from them must parse as exactly one message with the same body.
#include <cstdlib>

#include "proxy/hiding/hider.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/http/request.hpp"

namespace {

using namespace seawall;
using namespace seawall::proxy;

void expect(bool condition) {
  if (!condition) std::abort();
}

Parser parse(bool is_request, std::string_view bytes, size_t read_size, size_t& used) {
  Parser parser = is_request ? Parser::for_request() : Parser::for_answer("GET");
  used = 0;
  for (size_t end = 0; end < bytes.size() && !parser.done() && !parser.failed();) {
    end = std::min(end + read_size, bytes.size());
    const std::vector<char> unread(bytes.begin() + used,
                                   bytes.begin() + end);  // so that overreads are caught
    used += parser.feed({unread.data(), unread.size()});
  }
  return parser;
}

void check_message(bool is_request, std::string_view bytes, size_t read_size) {
  size_t used = 0;
  size_t used_in_parts = 0;
  Parser whole = parse(is_request, bytes, bytes.size(), used);
  Parser in_parts = parse(is_request, bytes, read_size, used_in_parts);
  expect(whole.done() == in_parts.done());
  if (!whole.done()) return;
  expect(used == used_in_parts && whole.body() == in_parts.body());

  const Sender sender{IpAddress::from_v4(1), {IpAddress::from_v4(2), 443}};
  if (!is_request || prepare_request(whole.head(), sender) || whole.head().fields.size() >= kMaxFields)
    return;
  std::string sent;
  write_head(sent, whole.head(), whole.framing());
  write_body(sent, whole.body(), whole.framing(), true);
  Parser received = parse(true, sent, sent.size(), used);
  expect(received.done() && used == sent.size() && received.body() == whole.body());
}

void check_hiding(std::string_view text) {
  static const Hider hider({*IpAddress::parse("10.20.1.23"), *IpAddress::parse("fd00::17")}, {});
  const Head request{.method = "GET", .target = "/", .fields = {{"Host", "pay.example"}}};
  const size_t middle = text.size() / 2;
  Head head{.fields = {{"X", std::string(text.substr(0, middle)) + " 10.20.1.23 " +
                                 std::string(text.substr(middle))}}};
  hider.clean_head(head, {.request = request});
  expect(head.fields[0].value.find(" 10.20.1.23 ") == std::string::npos);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  if (size < 2 || size > kMaxHeadBytes / 2) return 0;
  const std::string text(as_text({data + 1, size - 1}));
  const size_t read_size = data[0] % 8 + 1;
  for (const std::string start : {"", "POST / HTTP/1.1\r\nHost: a\r\n",
                                  "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"}) {
    check_message(true, start + text, read_size);
  }
  check_message(false, "HTTP/1.1 " + text, read_size);
  check_hiding(text);
  return 0;
}
