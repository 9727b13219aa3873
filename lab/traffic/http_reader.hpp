// HTTP messages out of a stream of bytes. Beast parses them, and this keeps only flat text.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace seawall::lab::traffic {

struct HttpMessage {
  int status = 0;  ///< Of a response, once its head is whole.
  std::string method;
  std::string head;  ///< The target or the reason phrase, then every field, each on a line.
  std::string body;
  bool keep_alive = true;

  [[nodiscard]] std::string_view target() const { return std::string_view(head).substr(0, head.find('\r')); }
  /// Empty if it has none.
  [[nodiscard]] std::string_view field(std::string_view name) const;
};

template <bool kRequests>
class HttpReader {
 public:
  HttpReader();
  ~HttpReader();

  /// Where to append what arrives.
  std::string& unparsed() { return unparsed_; }
  /// Whether message() is now whole. Throws Error if the bytes are not HTTP.
  bool parse();
  /// Whether the end of the stream makes it whole, since it declared no length.
  [[nodiscard]] bool ends_with_stream() const;
  /// As much as has arrived.
  [[nodiscard]] HttpMessage message() const;
  /// Goes on to the next. Between messages a reader holds no memory.
  HttpMessage take();

 private:
  class Parser;

  std::string unparsed_;
  std::unique_ptr<Parser> parser_;
};

using RequestReader = HttpReader<true>;
using ResponseReader = HttpReader<false>;

}  // namespace seawall::lab::traffic
