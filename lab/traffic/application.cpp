#include "lab/traffic/application.hpp"

#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "lab/traffic/answer.hpp"
#include "lab/traffic/draws.hpp"
#include "lab/traffic/payment.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::traffic {
namespace {

namespace web = boost::beast::http;
using asio::ip::tcp;
using Request = web::request<web::string_body>;

constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);
constexpr size_t kMaxBodyBytes = size_t{256} << 20;
/// A cut answer passes for a whole one most easily when no length is declared.
constexpr double kChunkedShare = 0.2;

Style draw_style(const scenario::Origins& settings, bool takes_gzip, Random& random) {
  const auto one_of = [&](Style first, Style compressed) {
    const int styles = static_cast<int>(compressed) - static_cast<int>(first) + (takes_gzip ? 1 : 0);
    return static_cast<Style>(static_cast<int>(first) + random.below(styles));
  };
  if (random.chance(settings.declined_share)) return Style::declined;
  if (random.chance(settings.leaky_share)) return one_of(Style::leak_in_redirect, Style::leak_in_gzip);
  if (random.chance(settings.look_alike_share)) return one_of(Style::look_alike, Style::look_alike_gzip);
  return Style::plain;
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
      history::Receipt receipt{.at = Clock::now(), .origin = origin, .gateway = gateway};
      const std::string response = answer(parser.get(), receipt);
      recorder.add(receipt);

      working.expires_at(receipt.at + receipt.service);
      co_await working.async_wait(asio::use_awaitable);
      co_await asio::async_write(socket, asio::buffer(response), asio::use_awaitable);
      keep_alive = parser.get().keep_alive();
    }
  }

  [[nodiscard]] int gateway_at(const tcp::socket& socket) const {
    boost::system::error_code gone;
    const auto found =
        gateways.find(IpAddress::from_v4(socket.remote_endpoint(gone).address().to_v4().to_uint()));
    return found == gateways.end() ? history::kNoGateway : found->second;
  }

  std::string answer(const Request& request, history::Receipt& receipt) {
    const Trace trace = Trace::from_field(request[kTraceField]).value_or(Trace());
    const bool is_payment = trace.sender != history::Sender::other;
    const bool takes_gzip = request[web::field::accept_encoding].find("gzip") != std::string_view::npos;
    const Style style = is_payment ? draw_style(settings, takes_gzip, random) : Style::plain;
    const Answer answer(request_hash(request.method_string(), request.target(), request.body()),
                        secret_number(), style);
    const size_t bytes = is_payment ? std::min<double>(draw(response_bytes, random), kMaxBodyBytes) : 0;
    const Answer::Message message = answer.message(bytes, own);

    receipt.sender = trace.sender;
    receipt.request = trace.request;
    receipt.attempt = trace.attempt;
    receipt.client_machine = trace.machine;
    receipt.hash = answer.request_hash();
    receipt.nonce = answer.nonce();
    receipt.status = answer.status();
    receipt.body_bytes = message.checked_bytes;
    receipt.leak = answer.leak();
    receipt.look_alike = answer.is_look_alike();
    receipt.declined = style == Style::declined;
    if (!receipt.declined) receipt.service = from_seconds(draw(settings.service_ms, random) / 1000);

    const std::string_view closing = request.keep_alive() ? "" : "Connection: close\r\n";
    if (is_payment && random.chance(kChunkedShare)) {
      return fmt::format("{}{}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n", message.head,
                         closing, message.body.size(), message.body);
    }
    return fmt::format("{}{}Content-Length: {}\r\n\r\n{}", message.head, closing, message.body.size(),
                       request.method() == web::verb::head ? "" : message.body);
  }

  tcp::acceptor acceptor;
  history::Recorder& recorder;
  int origin;
  Endpoint own;
  std::map<IpAddress, int> gateways;
  scenario::Origins settings;
  scenario::Spread response_bytes;
  Random random;
  std::list<tcp::socket> sockets;
};

Application::Application(Loop& loop, const scenario::Scenario& scenario, int origin, const OriginStage& stage,
                         history::Recorder& recorder)
    : server_(std::make_shared<Server>(Server{
          tcp::acceptor(loop, tcp::v4(), listen_on(stage.network_namespace, stage.application).release()),
          recorder, origin, stage.application, stage.gateways, scenario.origins,
          scenario.clients.response_bytes, Random(scenario.seed, fmt::format("application {}", origin))})) {
  asio::co_spawn(loop, Server::accept(server_), asio::detached);
}

Application::~Application() {
  boost::system::error_code ignored;
  ignored = server_->acceptor.close(ignored);
  for (tcp::socket& socket : server_->sockets) ignored = socket.close(ignored);
}

void Application::set_service_time(scenario::Spread service_ms) {
  server_->settings.service_ms = service_ms;
}

}  // namespace seawall::lab::traffic
