#include "proxy/http/parser.hpp"

#include <array>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/error.hpp>
#include <ranges>

namespace seawall::proxy {

namespace {

namespace beast = boost::beast;

bool is_control(char c) {
  return (static_cast<unsigned char>(c) < ' ' && c != '\t') || c == '\x7f';
}

/// The spaces and tabs between a field's name and its colon.
std::string_view gap_before_colon(std::string_view line) {
  const size_t colon = line.find(':');
  if (colon == std::string_view::npos) return {};
  const std::string_view name = line.substr(0, colon);
  return name.substr(name.find_last_not_of(" \t") + 1);
}

/// An application's head may have what RFC 9112 lets a recipient put up with: bare line feeds, folded lines,
/// control bytes in values, no space after the status or one before a colon, a repeated length, or a length
/// beside chunks. To refuse it would lose the answer to a request that has run, and the client gets a head
/// that is written anew.
std::string tidied_answer_head(std::string_view head) {
  std::vector<std::string> lines;
  while (!head.empty()) {
    std::string_view line = head.substr(0, head.find('\n'));
    head.remove_prefix(line.size() + 1);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (lines.size() > 1 && (line.starts_with(' ') || line.starts_with('\t'))) {
      lines.back().append(" ").append(line.substr(std::min(line.find_first_not_of(" \t"), line.size())));
    } else {
      lines.emplace_back(line);
    }
  }
  for (std::string& line : lines | std::views::drop(1)) {
    if (const std::string_view gap = gap_before_colon(line); !gap.empty())
      line.erase(gap.data() - line.data(), gap.size());
    std::replace_if(std::ranges::find(line, ':'), line.end(), is_control, ' ');
  }
  if (lines[0].size() == std::string_view("HTTP/1.1 200").size()) lines[0] += ' ';
  const bool is_chunked = std::ranges::any_of(
      lines, [](const std::string& line) { return starts_ignoring_case(line, "Transfer-Encoding:"); });
  std::string tidy;
  std::string_view length;
  for (const std::string& line : lines) {
    constexpr std::string_view kName = "Content-Length:";
    if (!starts_ignoring_case(line, kName)) {
      tidy.append(line).append("\r\n");
    } else if (!is_chunked) {
      std::vector<std::string_view> items = list_items(std::string_view(line).substr(kName.size()));
      if (items.empty()) items.emplace_back("none");
      for (const std::string_view item : items) {
        if (std::exchange(length, item) != item)
          tidy.append(line, 0, kName.size()).append(item).append("\r\n");
      }
    }
  }
  return tidy;
}

/// The last chunk's line and the trailers that may pass. Beast would take the others for the head's.
std::string without_head_fields(std::string_view end) {
  std::string kept;
  bool keeps = true;
  while (!end.empty()) {
    const std::string_view line = end.substr(0, end.find('\n') + 1);
    end.remove_prefix(line.size());
    if (line[0] != ' ' && line[0] != '\t') keeps = may_be_trailer(line.substr(0, line.find(':')));
    if (keeps) kept += line;
  }
  return kept;
}

bool has_bare_line_feed(std::string_view bytes) {
  for (size_t feed = bytes.find('\n'); feed != std::string_view::npos; feed = bytes.find('\n', feed + 1)) {
    if (feed == 0 || bytes[feed - 1] != '\r') return true;
  }
  return false;
}

}  // namespace

bool may_be_trailer(std::string_view name) {
  static constexpr std::array<std::string_view, 12> kHeadOnly = {"Connection",
                                                                 "Content-Encoding",
                                                                 "Content-Length",
                                                                 "Content-Type",
                                                                 "Expect",
                                                                 "Host",
                                                                 "Keep-Alive",
                                                                 "Proxy-Connection",
                                                                 "TE",
                                                                 "Trailer",
                                                                 "Transfer-Encoding",
                                                                 "Upgrade"};
  return std::ranges::none_of(kHeadOnly, [&](std::string_view one) { return reads_as(one, name); });
}

class Parser::Core {
 public:
  Core(bool is_request, From from) : scale(from == From::gateway ? 2 : 1), is_request_(is_request) {}
  virtual ~Core() = default;

  size_t feed(std::string_view bytes) {
    size_t used = 0;
    if (state == State::in_head) used = feed_head(bytes);
    if (state == State::in_body && used < bytes.size()) used += feed_body(bytes.substr(used));
    return used;
  }

  const size_t scale;  // of the limits on a head
  State state = State::in_head;
  Head head;
  Framing framing;
  bool keeps_alive = false;
  std::string body;
  std::vector<Field> trailers;
  std::uint64_t chunk_left = 0;
  bool after_chunk = false;

 protected:
  /// Returns the bytes used, and sets `state` if the message is over or broken.
  virtual size_t put(std::string_view bytes) = 0;

  /// Any framing but one Content-Length of digits, one "chunked" or none at all is a means of smuggling.
  [[nodiscard]] State judge_framing() const {
    const std::string* length = head.find("Content-Length");
    const size_t framings = head.count("Content-Length") + head.count("Transfer-Encoding");
    if (framings > 1) return State::malformed;
    if (length != nullptr && length->find_first_not_of("0123456789") != std::string::npos) {
      return State::malformed;
    }
    const std::string* coding = head.find("Transfer-Encoding");
    if (coding == nullptr) return State::in_body;
    if (head.version < 11) return State::malformed;
    return same_ignoring_case(*coding, "chunked") ? State::in_body : State::unknown_coding;
  }

 private:
  /// Beast gets the head only once it is whole. Until then this checks line ends and the size.
  size_t feed_head(std::string_view bytes) {
    for (size_t feed = bytes.find('\n', scanned_); feed < scale * kMaxHeadBytes;
         feed = bytes.find('\n', scanned_)) {
      const std::string_view line = bytes.substr(scanned_, feed - scanned_);
      const size_t line_start = std::exchange(scanned_, feed + 1);
      const bool is_empty = line.empty() || line == "\r";
      const bool is_first = line_start == head_start_;
      const bool is_odd = !line.ends_with('\r') || line.starts_with(' ') || line.starts_with('\t');
      // A request line without a version is all that its client will send.
      if (is_request_ &&
          (is_odd || (is_first && !is_empty && line.find(" HTTP/") == std::string_view::npos))) {
        state = State::malformed;
        return 0;
      }
      if (!is_request_) {
        if (starts_ignoring_case(line, "Content-Length:") || starts_ignoring_case(line, "Transfer-Encoding:"))
          framings_ += 1 + std::ranges::count(line, ',');
        is_untidy_ |= is_odd || framings_ > 1 || (is_first && line.size() < sizeof "HTTP/1.1 200 ") ||
                      !gap_before_colon(line).empty() || std::ranges::count_if(line, is_control) > 1;
      }
      if (!is_empty) continue;
      if (is_first) {  // some clients send an empty line after a body
        head_start_ = scanned_;
        continue;
      }
      const std::string_view whole = bytes.substr(head_start_, scanned_ - head_start_);
      is_untidy_ ? put(tidied_answer_head(whole)) : put(whole);
      if (state == State::in_head) state = State::malformed;
      return scanned_;
    }
    if (bytes.size() >= scale * kMaxHeadBytes) state = State::head_too_large;
    return 0;
  }

  size_t feed_body(std::string_view bytes) {
    size_t used = 0;
    while (state == State::in_body && used < bytes.size()) {
      const std::string_view next = bytes.substr(used);
      if (framing.kind != Framing::Kind::chunked || chunk_left > 0) {
        used += put(next);
        continue;
      }
      const size_t size = chunk_header_size(next.substr(0, kMaxHeadBytes));
      const std::string_view header = next.substr(0, size > 0 ? size : kMaxHeadBytes);
      if ((size == 0 && next.size() >= kMaxHeadBytes) || has_bare_line_feed(header)) state = State::malformed;
      if (size == 0 || state == State::malformed) break;
      header.ends_with("\r\n\r\n") ? put(without_head_fields(header)) : put(header);
      used += size;
    }
    return used;
  }

  /// Of the line before a chunk, or of the last one with its trailers; 0 until all of it is there. Beast 1.81
  /// fails an assertion if it is offered the end of an empty body in parts.
  [[nodiscard]] size_t chunk_header_size(std::string_view bytes) const {
    const size_t start = after_chunk ? 2 : 0;
    const size_t line_end = bytes.find("\r\n", start);
    if (line_end == std::string_view::npos) return 0;
    const bool is_last =
        bytes[start] == '0' && !absl::ascii_isxdigit(bytes[bytes.find_first_not_of('0', start)]);
    if (!is_last) return line_end + 2;
    const size_t end = bytes.find("\r\n\r\n", line_end);
    return end == std::string_view::npos ? 0 : end + 4;
  }

  bool is_request_;
  bool is_untidy_ = false;
  std::ptrdiff_t framings_ = 0;
  size_t scanned_ = 0;
  size_t head_start_ = 0;
};

template <bool IsRequest>
class Parser::BeastCore final : public Parser::Core, beast::http::basic_parser<IsRequest> {
 public:
  BeastCore(bool skip_body, From from) : Core(IsRequest, from) {
    this->header_limit(scale * kMaxHeadBytes);
    this->body_limit(std::numeric_limits<std::uint64_t>::max());
    this->skip(skip_body);
  }

 private:
  using Text = beast::string_view;
  using ErrorCode = beast::error_code;

  size_t put(std::string_view bytes) override {
    ErrorCode error;
    const size_t used = beast::http::basic_parser<IsRequest>::put({bytes.data(), bytes.size()}, error);
    if (state > State::done) return used;
    if (error) {
      state = State::malformed;
    } else if (this->is_done()) {
      state = State::done;
    }
    return used;
  }

  void on_request_impl(beast::http::verb, Text method, Text target, int version, ErrorCode&) override {
    head.method = method;
    head.target = target;
    head.version = version;
  }

  void on_response_impl(int status, Text reason, int version, ErrorCode&) override {
    head.status = status;
    head.reason = reason;
    head.version = version;
  }

  void on_field_impl(beast::http::field, Text name, Text value, ErrorCode& error) override {
    const bool is_trailer = state != State::in_head;
    std::vector<Field>& fields = is_trailer ? trailers : head.fields;
    if (fields.empty()) fields.reserve(16);
    fields.push_back({std::string(name), std::string(value)});
    if (fields.size() <= scale * kMaxFields) return;
    state = State::head_too_large;
    error = beast::http::error::header_limit;
  }

  void on_header_impl(ErrorCode& error) override {
    state = judge_framing();
    if (state != State::in_body) error = beast::http::error::bad_transfer_encoding;
    keeps_alive = this->keep_alive();
    if (const auto length = this->content_length()) {
      framing = Framing::of_length(*length);
    } else if (this->chunked()) {
      framing.kind = Framing::Kind::chunked;
    } else if (this->need_eof()) {
      framing.kind = Framing::Kind::until_close;
    }
  }

  size_t on_body_impl(Text part, ErrorCode&) override {
    body.append(part.data(), part.size());
    return part.size();
  }

  size_t on_chunk_body_impl(std::uint64_t, Text part, ErrorCode& error) override {
    chunk_left -= part.size();
    return on_body_impl(part, error);
  }

  void on_chunk_header_impl(std::uint64_t size, Text, ErrorCode&) override {
    chunk_left = size;
    after_chunk = true;
  }

  void on_body_init_impl(const boost::optional<std::uint64_t>&, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}
};

Parser Parser::for_request(From from) {
  return Parser(std::make_unique<BeastCore<true>>(false, from));
}

Parser Parser::for_answer(std::string_view request_method, From from) {
  return Parser(std::make_unique<BeastCore<false>>(request_method == "HEAD", from));
}

Parser::Parser(std::unique_ptr<Core> core) : core_(std::move(core)) {}
Parser::Parser(Parser&&) noexcept = default;
Parser& Parser::operator=(Parser&&) noexcept = default;
Parser::~Parser() = default;

size_t Parser::feed(std::string_view bytes) {
  return core_->feed(bytes);
}

void Parser::feed_end() {
  if (state() >= State::done) return;
  const bool ends_here = state() == State::in_body && framing().kind == Framing::Kind::until_close;
  core_->state = ends_here ? State::done : State::malformed;
}

Parser::State Parser::state() const {
  return core_->state;
}

Head& Parser::head() {
  return core_->head;
}

Framing Parser::framing() const {
  return core_->framing;
}

bool Parser::keeps_alive() const {
  return core_->keeps_alive;
}

std::string& Parser::body() {
  return core_->body;
}

std::vector<Field>& Parser::trailers() {
  return core_->trailers;
}

}  // namespace seawall::proxy
