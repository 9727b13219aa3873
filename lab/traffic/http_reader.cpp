#include "lab/traffic/http_reader.hpp"

#include <absl/strings/match.h>

#include <boost/beast/http/basic_parser.hpp>

#include "base/error.hpp"

namespace seawall::lab::traffic {

namespace web = boost::beast::http;

std::string_view HttpMessage::field(std::string_view name) const {
  for (size_t end = head.find('\n'); end != std::string::npos; end = head.find('\n', end + 1)) {
    const std::string_view rest = std::string_view(head).substr(end + 1);
    if (rest.size() > name.size() && rest[name.size()] == ':' &&
        absl::StartsWithIgnoreCase({rest.data(), rest.size()}, {name.data(), name.size()})) {
      return rest.substr(0, rest.find('\r')).substr(name.size() + 2);
    }
  }
  return {};
}

template <bool kRequests>
class HttpReader<kRequests>::Parser final : public web::basic_parser<kRequests> {
 public:
  Parser() {
    constexpr size_t kUsualHeadBytes = 500;
    constexpr std::uint64_t kMostBodyBytes = 1 << 30;
    message.head.reserve(kUsualHeadBytes);
    this->body_limit(kMostBodyBytes);
    this->eager(true);
  }

  HttpMessage message;

 private:
  using Text = boost::beast::string_view;
  using Failure = boost::beast::error_code;

  void on_request_impl(web::verb /*verb*/, Text method, Text target, int /*version*/,
                       Failure& /*error*/) override {
    message.method = method;
    message.head.append(target).append("\r\n");
  }
  void on_response_impl(int status, Text reason, int /*version*/, Failure& /*error*/) override {
    message.status = status;
    message.head.append(reason).append("\r\n");
  }
  void on_field_impl(web::field /*field*/, Text name, Text value, Failure& /*error*/) override {
    message.head.append(name).append(": ").append(value).append("\r\n");
  }
  void on_header_impl(Failure& /*error*/) override { message.keep_alive = this->keep_alive(); }
  size_t on_body_impl(Text bytes, Failure& /*error*/) override {
    message.body.append(bytes);
    return bytes.size();
  }
  size_t on_chunk_body_impl(std::uint64_t /*left*/, Text bytes, Failure& error) override {
    return on_body_impl(bytes, error);
  }
  void on_body_init_impl(const boost::optional<std::uint64_t>& /*bytes*/, Failure& /*error*/) override {}
  void on_chunk_header_impl(std::uint64_t /*bytes*/, Text /*extensions*/, Failure& /*error*/) override {}
  void on_finish_impl(Failure& /*error*/) override {}
};

template <bool kRequests>
HttpReader<kRequests>::HttpReader() = default;
template <bool kRequests>
HttpReader<kRequests>::~HttpReader() = default;

template <bool kRequests>
bool HttpReader<kRequests>::parse() {
  while (!unparsed_.empty()) {
    if (!parser_) parser_ = std::make_unique<Parser>();
    boost::beast::error_code error;
    unparsed_.erase(0, parser_->put(boost::asio::buffer(unparsed_), error));
    if (error == web::error::need_more) break;
    if (error) throw Error("{}", error.message());
    if (parser_->is_done()) return true;
  }
  return false;
}

template <bool kRequests>
bool HttpReader<kRequests>::ends_with_stream() const {
  return parser_ && parser_->is_header_done() && parser_->need_eof();
}

template <bool kRequests>
HttpMessage HttpReader<kRequests>::message() const {
  return parser_ && parser_->is_header_done() ? parser_->message : HttpMessage();
}

template <bool kRequests>
HttpMessage HttpReader<kRequests>::take() {
  if (unparsed_.empty()) unparsed_.shrink_to_fit();
  return std::move(std::exchange(parser_, nullptr)->message);
}

template class HttpReader<true>;
template class HttpReader<false>;

}  // namespace seawall::lab::traffic
