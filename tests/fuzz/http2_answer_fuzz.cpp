// Frames from an application, in answer to one request. Whatever they are, the text that is made of them must
// never hold more than one final answer, nor any for a request that counts as refused.
#include <sys/socket.h>

#include <array>
#include <cstdlib>

#include "base/bytes.hpp"
#include "proxy/upstream/http2_transport.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace seawall;
  using namespace seawall::proxy;
  static Poller poller;
  constexpr std::string_view kSettings("\0\0\0\4\0\0\0\0\0", 9);
  std::array<int, 2> ends{};
  if (size == 0 || socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) != 0) return 0;
  const UniqueFd application(ends[1]);
  Stream stream(std::make_unique<Http2Transport>(poller, UniqueFd(ends[0]), nullptr), nullptr);
  const std::string method = data[0] % 2 == 0 ? "POST" : "HEAD";
  const std::string request = method + " / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nb";
  std::string_view unsent = request;
  if (stream.try_send(unsent) != Io::done) std::abort();

  const std::string frames = std::string(kSettings).append(as_text({data + 1, size - 1}));
  send(application.get(), frames.data(), frames.size(), MSG_NOSIGNAL);
  for (stream.is_quiet(); stream.try_receive() == Io::done;) {
  }
  if (stream.refused_request() && !stream.input.empty()) std::abort();
  while (true) {
    Parser answer = Parser::for_answer(method);
    stream.input.consume(answer.feed(stream.input.view()));
    if (!answer.done()) return 0;
    if (answer.head().status >= 200) break;
  }
  if (!stream.input.empty()) std::abort();
  return 0;
}
