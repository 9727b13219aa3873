// A small proxy that stands in for the whole mesh, and can be told to break one promise.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/http/string_body.hpp>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "base/address.hpp"
#include "base/files.hpp"

namespace seawall::lab::test {

enum class Flaw {
  none,
  sends_twice,
  reorders_pipelined,
  skips_pipelined,
  swaps_answers,
  invents_answers,
  changes_requests,
  cuts_answers,
  damages_answers,
  damages_tls,
  closes_silently,
  never_answers,
  stops_answering,
  refuses,
  refuses_after_sending,
  refuses_without_retry_after,
  refuses_late,
  stores_by_key_alone,
  masks_bodies,
  masks_fields,
  // The rest are for HTTP/2.
  refuses_streams_after_sending,
  resets_streams,
  goes_away,
};

class CrookedGateway {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;
  using Response = boost::beast::http::response<boost::beast::http::string_body>;

  /// With a `certificate`, a file that also holds its key, it speaks TLS. Its HTTP/2 is without.
  CrookedGateway(const Endpoint& service, const Endpoint& application, Flaw flaw, const Path& certificate,
                 bool speaks_http2 = false);
  ~CrookedGateway();

  /// Every request that clients have sent so far.
  std::vector<Request> requests();

 private:
  using Socket = boost::asio::ip::tcp::socket;

  void accept();
  template <class Stream>
  void serve(Stream& client, Socket& socket);
  void serve_http2(Socket& client);
  std::vector<Response> answer(std::vector<Request> burst);
  Response answer(Request request);
  Response forward(const Request& request);

  Endpoint application_;
  Flaw flaw_;
  bool speaks_http2_;
  boost::asio::io_context loop_;
  boost::asio::ip::tcp::acceptor acceptor_;
  std::optional<boost::asio::ssl::context> tls_;
  std::mutex mutex_;
  std::vector<Request> requests_;
  std::optional<Response> last_answer_;
  std::map<std::string, Response> stored_;
  std::list<Socket> sockets_;
  std::vector<std::jthread> connections_;
  std::jthread accepting_;
};

}  // namespace seawall::lab::test
