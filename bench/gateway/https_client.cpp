#include "bench/gateway/https_client.hpp"

#include "base/error.hpp"

namespace seawall::bench {

using proxy::Io;
using proxy::Task;

HttpsClient::HttpsClient(proxy::Poller& poller, proxy::Fiber& fiber, UniqueFd socket,
                         lab::traffic::tls::Context& tls)
    : tcp_(poller, std::move(socket), nullptr), tls_(tls, unsent_) {
  tcp_.attach(&fiber);
}

Task<bool> HttpsClient::flush() {
  const std::string bytes = std::exchange(unsent_, {});
  co_return co_await tcp_.send(bytes, 1min) == Io::done;
}

Task<bool> HttpsClient::receive(std::string& data, Instant deadline) {
  if (co_await tcp_.receive(deadline) != Io::done) co_return false;
  try {
    tls_.receive(tcp_.input.view(), data, unsent_);
  } catch (const Error&) {
    co_return false;
  }
  tcp_.input.consume(tcp_.input.view().size());
  co_return true;
}

Task<bool> HttpsClient::connect(Instant deadline) {
  if (co_await tcp_.handshake(deadline) != Io::done) co_return false;
  was_let_in_ = true;
  if (!co_await flush()) co_return false;
  for (std::string data; !tls_.is_open();) {
    if (!co_await receive(data, deadline)) co_return false;
  }
  co_return true;
}

Task<bool> HttpsClient::ask(std::string_view request, proxy::Parser& answer) {
  tls_.send(request, unsent_);
  if (!co_await flush()) co_return false;
  for (std::string data; !answer.done(); data.erase(0, answer.feed(data))) {
    if (answer.failed() || !co_await receive(data, proxy::Fiber::kNever)) co_return false;
  }
  co_return true;
}

}  // namespace seawall::bench
