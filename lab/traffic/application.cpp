#include "lab/traffic/application.hpp"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "lab/traffic/draws.hpp"
#include "lab/traffic/payment.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::traffic {
namespace {

namespace web = boost::beast::http;
using asio::ip::tcp;
using history::Leakiness;
using Request = web::request<web::string_body>;
using Response = web::response<web::string_body>;

constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);
constexpr size_t kMaxBodyBytes = size_t{256} << 20;
constexpr size_t kLeastBodyBytes = 53;  // the line that names the receipt
/// A cut answer passes for a whole one most easily when no length is declared.
constexpr double kChunkedShare = 0.2;

void name_own_address(Response& response, Leakiness leak, const Endpoint& own) {
  switch (leak) {
    case Leakiness::none:
    case Leakiness::body:
    case Leakiness::compressed_body:
      break;
    case Leakiness::redirect:
      response.result(web::status::see_other);
      response.set(web::field::location, fmt::format("http://{}/v1/receipts", own.to_string()));
      break;
    case Leakiness::header:
      response.set("X-Served-By", own.address.to_string());
      break;
    case Leakiness::error_page:
      response.result(web::status::internal_server_error);
      response.set(web::field::content_type, "text/html");
      response.body() = fmt::format("<h1>Internal Server Error</h1><address>Server at {} port {}</address>",
                                    own.address.to_string(), own.port);
      break;
  }
}

}  // namespace

struct Application::Server {
  static asio::awaitable<void> accept(std::shared_ptr<Server> self) {
    while (self->acceptor.is_open()) {
      auto [error, socket] = co_await self->acceptor.async_accept(kAwait);
      if (error || !self->acceptor.is_open()) continue;
      const auto place = self->sockets.insert(self->sockets.end(), std::move(socket));
      asio::co_spawn(place->get_executor(), self->serve(*place),
                     [self, place](const std::exception_ptr&) { self->sockets.erase(place); });
    }
  }

  asio::awaitable<void> serve(tcp::socket& socket) {
    const int gateway = gateway_at(socket);
    boost::beast::flat_buffer buffer;
    asio::steady_timer working(socket.get_executor());
    for (bool keep_alive = true; keep_alive && socket.is_open();) {
      web::request_parser<web::string_body> parser;
      parser.body_limit(kMaxBodyBytes);
      co_await web::async_read(socket, buffer, parser, asio::use_awaitable);
      history::Receipt receipt = receive(parser.get());
      receipt.gateway = gateway;
      Response response = answer(parser.get(), receipt);
      recorder.add(receipt);

      working.expires_at(receipt.at + receipt.service);
      co_await working.async_wait(asio::use_awaitable);
      web::response_serializer<web::string_body> serializer(response);
      if (parser.get().method() == web::verb::head) {
        co_await web::async_write_header(socket, serializer, asio::use_awaitable);
      } else {
        co_await web::async_write(socket, serializer, asio::use_awaitable);
      }
      keep_alive = response.keep_alive();
    }
  }

  [[nodiscard]] int gateway_at(const tcp::socket& socket) const {
    boost::system::error_code gone;
    const auto found =
        gateways.find(IpAddress::from_v4(socket.remote_endpoint(gone).address().to_v4().to_uint()));
    return found == gateways.end() ? history::kNoGateway : found->second;
  }

  history::Receipt receive(const Request& request) {
    history::Receipt receipt{.at = Clock::now(),
                             .origin = origin,
                             .hash = request_hash(request.method_string(), request.target(), request.body()),
                             .nonce = secret_number() | 1,
                             .service = from_seconds(draw(service_ms, random) / 1000)};
    if (const auto id = payment_id(request.body())) {
      receipt.sender = *id >= kBotRequests ? history::Sender::bot : history::Sender::client;
      receipt.request = *id;
      if (!absl::SimpleAtoi(std::string(request[kAttemptHeader]), &receipt.attempt)) receipt.attempt = -1;
      if (random.chance(leaky_share)) receipt.leak = static_cast<Leakiness>(1 + random.below(3));
    }
    return receipt;
  }

  Response answer(const Request& request, history::Receipt& receipt) {
    const Answer answer{receipt.hash, receipt.nonce};
    const bool brief = receipt.sender == history::Sender::other || receipt.leak == Leakiness::redirect;
    const size_t bytes = brief ? 0 : draw(response_bytes, random);
    Response response(web::status::ok, request.version(),
                      answer.body(std::clamp(bytes, kLeastBodyBytes, kMaxBodyBytes)));
    response.set(kAnswerHeader, answer.header());
    response.set(web::field::content_type, "text/plain");
    response.keep_alive(request.keep_alive());
    name_own_address(response, receipt.leak, own);
    response.prepare_payload();
    if (receipt.sender != history::Sender::other && random.chance(kChunkedShare)) {
      response.content_length(boost::none);
      response.chunked(true);
    }
    receipt.status = response.result_int();
    receipt.body_bytes = response.body().size();
    return response;
  }

  tcp::acceptor acceptor;
  history::Recorder& recorder;
  int origin;
  Endpoint own;
  std::map<IpAddress, int> gateways;
  scenario::Spread service_ms;
  scenario::Spread response_bytes;
  double leaky_share;
  Random random;
  std::list<tcp::socket> sockets;
};

Application::Application(Loop& loop, const scenario::Scenario& scenario, int origin, const OriginStage& stage,
                         history::Recorder& recorder)
    : server_(std::make_shared<Server>(Server{
          tcp::acceptor(loop, tcp::v4(), listen_on(stage.network_namespace, stage.application).release()),
          recorder, origin, stage.application, stage.gateways, scenario.origins.service_ms,
          scenario.clients.response_bytes, scenario.origins.leaky_share,
          Random(scenario.seed, fmt::format("application {}", origin))})) {
  asio::co_spawn(loop, Server::accept(server_), asio::detached);
}

Application::~Application() {
  boost::system::error_code ignored;
  ignored = server_->acceptor.close(ignored);
  for (tcp::socket& socket : server_->sockets) ignored = socket.close(ignored);
}

void Application::set_service_time(scenario::Spread service_ms) {
  server_->service_ms = service_ms;
}

}  // namespace seawall::lab::traffic
