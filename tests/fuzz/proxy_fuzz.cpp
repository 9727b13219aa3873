// Bytes from a client or an application. However they are cut into reads they must parse the same, and what
// the proxy writes from them must parse as exactly one message with the same body. As a text, a
// coded body or a WebSocket's frames, they must lose an address that is planted in them, and nothing else.
#include <cstdlib>

#include "proxy/hiding/archive_start.hpp"
#include "proxy/hiding/body_masker.hpp"
#include "proxy/hiding/frame_masker.hpp"
#include "proxy/hiding/spelling.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/http/request.hpp"
#include "tests/proxy_support/coder.hpp"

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
  write_body(sent, whole.body(), whole.framing(), true, whole.trailers());
  Parser received = parse(true, sent, sent.size(), used);
  expect(received.done() && used == sent.size() && received.body() == whole.body());
  expect(received.trailers().size() == whole.trailers().size());
}

const Hider kHider({.known = {*IpAddress::parse("10.20.1.23"), *IpAddress::parse("fd00::17")}});
const Head kRequest{.method = "GET", .target = "/", .fields = {{"Host", "pay.example"}}};
const Viewer kViewer{.request = kRequest};

/// Nothing if a control byte has come too late for a mask to be padded.
std::optional<std::string> masked_text(std::string_view text, size_t read_size) {
  TextMasker masker(kHider, kViewer);
  std::string out;
  for (size_t at = 0; at < text.size(); at += read_size) {
    std::string part(text.substr(at, read_size));
    masker.mask(part, at + read_size >= text.size());
    out += part;
  }
  const bool may_be_late = read_size < text.size() && find_binary(text) != std::string::npos;
  return may_be_late && masker.is_spoiled() ? std::nullopt : std::optional(out);
}

/// Nothing if it is cut. The head leaves before the first part.
std::optional<std::string> masked_body(std::string_view coding, const std::vector<std::string>& parts) {
  const Head head{
      .status = 200,
      .fields = {{"Content-Type", "text/event-stream"}, {"Content-Encoding", std::string(coding)}}};
  BodyMasker masker(kHider, kViewer, head);
  masker.commit(false);
  for (const std::string& part : parts) {
    masker.add(part, &part == &parts.back());
    BodyMasker::Step step = masker.step();
    while (step == BodyMasker::Step::went_on) step = masker.step();
    if (step == BodyMasker::Step::failed) return std::nullopt;
    if (step == BodyMasker::Step::done) break;
  }
  return masker.output();
}

/// It holds the start of a file that bears no mask, or an address in base64.
bool may_be_withheld(std::string text) {
  if (!first_magic(text, false).bytes.empty()) return true;
  TextMasker masker(kHider, kViewer);
  masker.mask(text, true);
  return masker.is_spoiled();
}

void check_hiding(const std::string& text, size_t read_size, std::string_view coding) {
  const std::string start = text.substr(0, text.size() / 2) + " 10.20.";
  const std::string rest = "1.23 " + text.substr(text.size() / 2);
  const std::string masked = *masked_text(start + rest, text.size() + 20);
  expect(masked.find(" 10.20.1.23 ") == std::string::npos &&
         masked == masked_text(start + rest, read_size).value_or(masked));

  const test::Coder coder = test::make_coder(coding);
  const auto spliced = masked_body(coding, {coder("\n", test::Flush::yes), coder(start, test::Flush::yes),
                                            coder(rest, test::Flush::finish)});
  if (!spliced) return expect(may_be_withheld(start + rest) || !masked_text(start + rest, 1));
  const test::Decoded read = test::decoded(coding, *spliced);
  expect(read.is_whole && read.text == masked_text("\n" + start + rest, text.size() + 20));
  masked_body(coding, {text.substr(0, read_size), text.substr(std::min(read_size, text.size()))});
}

void check_frames(std::string_view bytes) {
  FrameMasker masker(kHider, kViewer);
  std::string_view unread = bytes;
  std::string out;
  masker.mask(unread, out);
  expect(out.size() <= bytes.size() && (masker.has_changed() || bytes.starts_with(out)));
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
  check_hiding(text, read_size, test::kCodings[data[0] / 8 % 4]);
  check_frames(text);
  return 0;
}
