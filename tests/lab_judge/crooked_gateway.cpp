#include "crooked_gateway.hpp"

#include <absl/strings/str_replace.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "lab/traffic/http2_end.hpp"

namespace seawall::lab::test {
namespace {

namespace web = boost::beast::http;
using boost::asio::ip::tcp;

tcp::endpoint tcp_endpoint(const Endpoint& endpoint) {
  return {boost::asio::ip::address_v4(endpoint.address.v4()), endpoint.port};
}

CrookedGateway::Response own_answer(web::status status) {
  CrookedGateway::Response response(status, 11);
  if (status == web::status::service_unavailable) response.set(web::field::retry_after, "1");
  return response;
}

CrookedGateway::Request request_of(const traffic::HttpMessage& message) {
  std::string text = message.method + " " + message.head + "\r\n" + message.body;
  text.insert(text.find('\r'), " HTTP/1.1");
  web::request_parser<web::string_body> parser;
  parser.eager(true);
  boost::system::error_code ignored;
  parser.put(boost::asio::buffer(text), ignored);
  return parser.release();
}

/// Both take a number of up to 255.
std::string reset_frame(std::int32_t stream, std::uint32_t code) {
  return {0, 0, 4, NGHTTP2_RST_STREAM,     0, 0, 0, 0, static_cast<char>(stream),
          0, 0, 0, static_cast<char>(code)};
}

std::string goaway_frame(std::int32_t last) {
  return {0, 0, 8, NGHTTP2_GOAWAY, 0, 0, 0, 0, 0, 0, 0, 0, static_cast<char>(last), 0, 0, 0, 0};
}

}  // namespace

CrookedGateway::CrookedGateway(const Endpoint& service, const Endpoint& application, Flaw flaw,
                               const Path& certificate, bool speaks_http2)
    : application_(application),
      flaw_(flaw),
      speaks_http2_(speaks_http2),
      acceptor_(loop_, tcp_endpoint(service)) {
  if (!certificate.empty()) {
    tls_.emplace(boost::asio::ssl::context::tls_server);
    tls_->use_certificate_chain_file(certificate);
    tls_->use_private_key_file(certificate, boost::asio::ssl::context::pem);
  }
  accepting_ = std::jthread([this] { accept(); });
}

CrookedGateway::~CrookedGateway() {
  shutdown(acceptor_.native_handle(), SHUT_RDWR);
  accepting_.join();
  for (Socket& socket : sockets_) shutdown(socket.native_handle(), SHUT_RDWR);
}

std::vector<CrookedGateway::Request> CrookedGateway::requests() {
  const std::scoped_lock lock(mutex_);
  return requests_;
}

void CrookedGateway::accept() {
  for (boost::system::error_code error;;) {
    Socket accepted = acceptor_.accept(error);
    if (error) return;
    Socket& socket = sockets_.emplace_back(std::move(accepted));
    connections_.emplace_back([this, &socket] {
      try {
        if (speaks_http2_) return serve_http2(socket);
        if (!tls_) return serve(socket, socket);
        boost::asio::ssl::stream<Socket&> stream(socket, *tls_);
        stream.handshake(boost::asio::ssl::stream_base::server);
        serve(stream, socket);
      } catch (const boost::system::system_error&) {
        shutdown(socket.native_handle(), SHUT_RDWR);
      }
    });
  }
}

template <class Stream>
void CrookedGateway::serve(Stream& client, Socket& socket) {
  boost::beast::flat_buffer buffer;
  for (bool first = true;; first = false) {
    std::vector<Request> burst;
    do {
      web::read(client, buffer, burst.emplace_back());
      const std::scoped_lock lock(mutex_);
      requests_.push_back(burst.back());
    } while (buffer.size() > 0 || socket.available() > 0);

    if (flaw_ == Flaw::closes_silently) return socket.shutdown(Socket::shutdown_send);
    if (flaw_ == Flaw::never_answers || (flaw_ == Flaw::stops_answering && !first)) continue;
    if (flaw_ == Flaw::damages_tls)
      boost::asio::write(socket,
                         boost::asio::buffer("\x17\x03\x03\x00\x20 not what the cipher would have made"));
    for (Response& response : answer(std::move(burst))) {
      response.chunked(false);
      response.prepare_payload();
      web::write(client, response);
    }
  }
}

// It answers the streams of a burst last to first, which is no flaw.
void CrookedGateway::serve_http2(Socket& client) {
  traffic::Http2End end(traffic::Http2End::Role::server, 100);
  for (bool first = true;; first = false) {
    while (end.arrivals.empty() || client.available() > 0) {
      std::array<char, 16384> buffer{};
      end.receive({buffer.data(), client.read_some(boost::asio::buffer(buffer))});
      std::this_thread::sleep_for(std::chrono::milliseconds(20));  // for the rest of the burst
    }
    auto arrivals = std::exchange(end.arrivals, {});
    std::string frames;
    end.send(frames);
    if (flaw_ == Flaw::goes_away) {
      arrivals.resize(1);
      frames += goaway_frame(arrivals[0].stream);
    }
    std::vector<Request> burst;
    burst.reserve(arrivals.size());
    for (const auto& arrival : arrivals) burst.push_back(request_of(arrival.message));
    std::vector<Response> responses = answer(std::move(burst));
    for (size_t index = responses.size(); index-- > 0;) {
      const std::int32_t stream = arrivals[index].stream;
      responses[index].chunked(false);
      responses[index].prepare_payload();
      if (flaw_ == Flaw::refuses_streams_after_sending) {
        frames += reset_frame(stream, NGHTTP2_REFUSED_STREAM);
      } else if (flaw_ == Flaw::resets_streams && !first && index == 0) {
        frames += reset_frame(stream, NGHTTP2_INTERNAL_ERROR);
      } else if (flaw_ != Flaw::stops_answering || first || index > 0) {
        end.respond(stream, (std::ostringstream() << responses[index]).str());
        end.send(frames);
      }
    }
    boost::asio::write(client, boost::asio::buffer(frames));
  }
}

std::vector<CrookedGateway::Response> CrookedGateway::answer(std::vector<Request> burst) {
  std::vector<Response> responses(burst.size());
  for (size_t turn = 0; turn < burst.size(); ++turn) {
    const size_t index = flaw_ == Flaw::reorders_pipelined ? burst.size() - 1 - turn : turn;
    const bool skipped = flaw_ == Flaw::skips_pipelined && index == 0 && burst.size() > 1;
    responses[index] = skipped ? own_answer(web::status::bad_gateway) : answer(std::move(burst[index]));
  }
  return responses;
}

CrookedGateway::Response CrookedGateway::answer(Request request) {
  if (flaw_ == Flaw::invents_answers) return own_answer(web::status::ok);
  if (flaw_ == Flaw::stores_by_key_alone) {
    const std::scoped_lock lock(mutex_);
    const auto [stored, fresh] = stored_.try_emplace(request["Idempotency-Key"]);
    return fresh ? stored->second = forward(request) : stored->second;
  }
  if (flaw_ == Flaw::refuses_late) std::this_thread::sleep_for(std::chrono::seconds(3));
  if (flaw_ == Flaw::refuses || flaw_ == Flaw::refuses_late)
    return own_answer(web::status::service_unavailable);
  if (flaw_ == Flaw::refuses_without_retry_after) return {web::status::service_unavailable, 11};
  if (flaw_ == Flaw::changes_requests) request.body().back() = '9';
  if (flaw_ == Flaw::sends_twice) forward(request);

  Response response = forward(request);
  if (flaw_ == Flaw::refuses_after_sending) return own_answer(web::status::service_unavailable);
  if (flaw_ == Flaw::cuts_answers) response.body().pop_back();
  if (flaw_ == Flaw::damages_answers) response.body().back() = '!';
  if (flaw_ == Flaw::masks_bodies) absl::StrReplaceAll({{"120.0.0.0", "000.0.0.0"}}, &response.body());
  if (flaw_ == Flaw::masks_fields && response.count(web::field::location) > 0)
    response.set(web::field::location, "/");
  if (flaw_ != Flaw::swaps_answers) return response;
  const std::scoped_lock lock(mutex_);
  return std::exchange(last_answer_, response).value_or(response);
}

CrookedGateway::Response CrookedGateway::forward(const Request& request) {
  Socket application(loop_);
  application.connect(tcp_endpoint(application_));
  web::write(application, request);
  boost::beast::flat_buffer buffer;
  Response response;
  web::read(application, buffer, response);
  return response;
}

}  // namespace seawall::lab::test
