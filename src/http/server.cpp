#include "http/server.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/asio_address.hpp"

namespace seawall::http {
namespace {

namespace beast = boost::beast;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Parser = beast::http::request_parser<beast::http::string_body>;
using Head = beast::http::request_header<>;
using Place = std::unique_ptr<Allowance::Share>;

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kTransferTimeout = 120s;
constexpr Duration kLinger = 5s;
constexpr size_t kReadBytes = size_t{64} << 10;

/// Fills in who the caller is, or says why it is refused.
using Admit = std::function<std::optional<Response>(const Head&, Request&)>;

std::string percent_decode(std::string_view text) {
  if (text.empty()) return {};
  int size = 0;
  const std::unique_ptr<char, void (*)(void*)> decoded(
      curl_easy_unescape(nullptr, text.data(), static_cast<int>(text.size()), &size), curl_free);
  return {decoded.get(), static_cast<size_t>(size)};
}

Request read_target(const Head& head) {
  using Pair = std::pair<std::string, std::string>;
  const Pair target = absl::StrSplit(std::string(head.target()), absl::MaxSplits('?', 1));
  Request request{.method = std::string(head.method_string()), .path = percent_decode(target.first)};
  for (const auto field : absl::StrSplit(target.second, '&', absl::SkipEmpty())) {
    const Pair parts = absl::StrSplit(absl::StrReplaceAll(field, {{"+", " "}}), absl::MaxSplits('=', 1));
    request.query[percent_decode(parts.first)] = percent_decode(parts.second);
  }
  return request;
}

awaitable<Response> call(const Handler& handler, const Request& request) {
  struct Pending {
    asio::steady_timer done;
    std::optional<Response> response;
  };
  const auto pending = std::make_shared<Pending>(Pending{{co_await asio::this_coro::executor, 10min}});
  handler(request, [pending](Response response) {
    pending->response = std::move(response);
    pending->done.cancel();
  });
  if (!pending->response) co_await pending->done.async_wait(asio::as_tuple(use_awaitable));
  co_return std::move(pending->response).value_or(Response::error(504, "no answer came in 10 minutes"));
}

template <class Stream>
awaitable<void> write(Stream& stream, Response response, bool keep_alive) {
  beast::http::response<beast::http::string_body> message(static_cast<beast::http::status>(response.status),
                                                          11, std::move(response.body));
  message.set(beast::http::field::content_type, response.content_type);
  message.set(beast::http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  message.keep_alive(keep_alive);
  message.prepare_payload();
  beast::get_lowest_layer(stream).expires_after(kTransferTimeout);
  co_await beast::http::async_write(stream, message, use_awaitable);
}

Response busy(const Request& request) {
  return Response::error(429, fmt::format("{} has too much under way; try again shortly", request.user));
}

/// Nothing if the connection failed, and not what came over it.
std::optional<Response> refusal_for(boost::system::error_code error) {
  using beast::http::error;
  if (error == error::header_limit) return Response::error(431, "a head is limited to 8 KiB");
  if (error == error::body_limit)
    return Response::error(413, fmt::format("a body is limited to {} MiB", kMaxBodyBytes >> 20));
  if (error == error::end_of_stream || error.category() != make_error_code(error::bad_target).category())
    return std::nullopt;
  return Response::error(400, "this is not HTTP: " + error.message());
}

/// Closing with input unread would reset the connection, and take the refusal with it.
template <class Stream>
awaitable<void> refuse(Stream& stream, std::optional<Response> refusal) {
  if (!refusal) co_return;
  co_await write(stream, std::move(*refusal), false);
  auto& wire = beast::get_lowest_layer(stream);
  wire.socket().shutdown(asio::socket_base::shutdown_send);
  wire.expires_after(kLinger);
  for (std::string rest(kReadBytes, 0);;) co_await wire.async_read_some(asio::buffer(rest), use_awaitable);
}

/// Whether the body may be read.
std::optional<Response> admit_body(const Parser& parser, const Request& request) {
  if (parser.is_done()) return std::nullopt;
  if (request.method == "GET") return Response::error(400, "a GET takes no body");
  if (!request.may_write) return Response::error(403, fmt::format("{} may only read", request.user));
  return std::nullopt;
}

/// A caller that gave up, as on a daemon that was frozen, may have sent a later command elsewhere since.
template <class Socket>
bool has_hung_up(Socket& socket) {
  // Only a local socket shows whether a caller that has stopped sending still listens.
  pollfd watch{socket.native_handle(), std::is_same_v<typename Socket::protocol_type, tcp> ? POLLRDHUP : 0};
  return ::poll(&watch, 1, 0) > 0;
}

template <class Stream>
awaitable<void> serve(Stream& stream, const Server::Shared& server, Admit admit) {
  beast::flat_buffer buffer;
  buffer.reserve(kReadBytes);
  for (bool keep_alive = true; keep_alive;) {
    Parser parser;
    parser.body_limit(kMaxBodyBytes);
    beast::get_lowest_layer(stream).expires_after(kTransferTimeout);
    const auto [error, size] =
        co_await beast::http::async_read_header(stream, buffer, parser, asio::as_tuple(use_awaitable));
    if (error) co_return co_await refuse(stream, refusal_for(error));

    Request request = read_target(parser.get());
    if (auto refusal = admit(parser.get(), request)) co_return co_await refuse(stream, refusal);
    if (auto refusal = admit_body(parser, request)) co_return co_await refuse(stream, refusal);
    if (beast::iequals(parser.get()[beast::http::field::expect], "100-continue")) {
      constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await asio::async_write(stream, asio::buffer(kContinue), use_awaitable);
    }
    Allowance::Share held(server.bytes, request.user);
    while (!parser.is_done()) {
      const auto [fault, read] =
          co_await beast::http::async_read_some(stream, buffer, parser, asio::as_tuple(use_awaitable));
      if (fault) co_return co_await refuse(stream, refusal_for(fault));
      if (!held.resize(parser.get().body().size())) co_return co_await refuse(stream, busy(request));
    }
    if (request.method != "GET" && has_hung_up(beast::get_lowest_layer(stream).socket()))
      co_return co_await refuse(stream, Response::error(400, "the caller has hung up; nothing was changed"));
    // The caller may have been removed while its body came.
    if (auto refusal = admit(parser.get(), request)) co_return co_await refuse(stream, refusal);
    request.body = std::move(parser.get().body());
    keep_alive = parser.keep_alive();
    Response response = co_await call(server.handler, request);
    // A write has happened by now, so its answer goes out whatever it weighs.
    if (request.method == "GET" && !held.resize(response.body.size())) response = busy(request);
    co_await write(stream, std::move(response), keep_alive);
  }
}

template <class Acceptor, class Session>
awaitable<void> accept_forever(Acceptor acceptor, Session session) {
  const Allowance places(kMaxConnections);
  for (;;) {
    auto [error, socket] = co_await acceptor.async_accept(asio::as_tuple(use_awaitable));
    if (error) {
      co_await asio::steady_timer(acceptor.get_executor(), 100ms).async_wait(use_awaitable);
    } else if (auto place = std::make_unique<Allowance::Share>(places, ""); place->resize(1)) {
      // A connection that fails has simply ended.
      asio::co_spawn(acceptor.get_executor(), session(std::move(socket), std::move(place)), asio::detached);
    }
  }
}

tcp::acceptor listen(Loop& loop, const Endpoint& endpoint, bool shared_with_successor) {
  const auto address = to_asio<tcp::endpoint>(endpoint);
  tcp::acceptor acceptor(loop, address.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.set_option(tcp::no_delay(true));
  const int share = shared_with_successor ? 1 : 0;
  ::setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &share, sizeof share);
  check_errno(::bind(acceptor.native_handle(), address.data(), address.size()),
              "listen on " + endpoint.to_string());
  acceptor.listen();
  return acceptor;
}

std::optional<Response> admit_local_writer(const Head& /*head*/, Request& request) {
  request.user = "local";
  request.may_write = true;
  return std::nullopt;
}

/// A web page elsewhere can point a name of its own at 127.0.0.1, so only loopback's names are served.
std::optional<Response> admit_local_reader(const Head& head, Request& request) {
  const std::string_view host = head[beast::http::field::host];
  const std::string_view name = host.substr(0, host.rfind(':'));
  if (name != "localhost" && name != "127.0.0.1") return Response::error(403, "call this port as localhost");
  request.user = "an anonymous caller";
  if (request.method != "GET") return Response::error(403, "this port is read-only");
  return std::nullopt;
}

std::optional<Response> admit_user(const identity::Profile& profile, SSL* tls, const Head& head,
                                   Request& request) {
  const auto user = identity::identity_of(SSL_get0_peer_certificate(tls));
  if (!user || !is_user(user->role) || !profile.admits(*user)) {
    return Response::error(403, "this certificate is revoked, or is not a user's");
  }
  request.user = user->name;
  // A browser shows its certificate on behalf of any page, and marks such a call with Origin.
  request.may_write = user->role == config::Role::writer && head.count(beast::http::field::origin) == 0;
  return std::nullopt;
}

template <class Protocol>
awaitable<void> serve_plain(typename Protocol::socket socket, const Server::Shared& server, Admit admit,
                            [[maybe_unused]] Place place) {
  beast::basic_stream<Protocol> stream(std::move(socket));
  co_await serve(stream, server, std::move(admit));
}

awaitable<void> serve_tls(tcp::socket socket, const Server::Shared& server, const identity::Profile& profile,
                          Place place) {
  SSL_CTX_up_ref(profile.tls.get());
  asio::ssl::context context(profile.tls.get());
  asio::ssl::stream<beast::tcp_stream> stream(std::move(socket), context);
  stream.next_layer().expires_after(kHandshakeTimeout);
  co_await stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
  // The certificate says whose it is, and it leaves the port's places to other handshakes.
  if (const auto user = identity::identity_of(SSL_get0_peer_certificate(stream.native_handle()))) {
    place = std::make_unique<Allowance::Share>(server.connections, user->name);
    if (!place->resize(1)) co_return co_await write(stream, busy({.user = user->name}), false);
  }
  co_await serve(stream, server, std::bind_front(admit_user, std::cref(profile), stream.native_handle()));
}

}  // namespace

void Server::listen_on_socket(const Path& path) {
  using Local = asio::local::stream_protocol;
  if (boost::system::error_code error; !Local::socket(loop_).connect(Local::endpoint(path.string()), error))
    throw Error("another daemon is running, and answers at {}", path.string());
  std::filesystem::remove(path);
  Local::acceptor acceptor(loop_, Local::endpoint(path.string()));
  permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  const auto session = [this](Local::socket socket, Place place) {
    return serve_plain<Local>(std::move(socket), shared_, admit_local_writer, std::move(place));
  };
  asio::co_spawn(loop_, accept_forever(std::move(acceptor), session), asio::detached);
}

void Server::listen_on_loopback(std::uint16_t port) {
  const auto session = [this](tcp::socket socket, Place place) {
    return serve_plain<tcp>(std::move(socket), shared_, admit_local_reader, std::move(place));
  };
  asio::co_spawn(loop_,
                 accept_forever(listen(loop_, {IpAddress::from_v4(INADDR_LOOPBACK), port}, true), session),
                 asio::detached);
}

void Server::listen_with_tls(const Endpoint& endpoint, const identity::Profile& profile) {
  const auto session = [this, &profile](tcp::socket socket, Place place) {
    return serve_tls(std::move(socket), shared_, profile, std::move(place));
  };
  asio::co_spawn(loop_, accept_forever(listen(loop_, endpoint, false), session), asio::detached);
}

}  // namespace seawall::http
