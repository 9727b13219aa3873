// An HTTP message's head, apart from how its body is framed. The proxy never forwards bytes as they came: it
// parses each message and writes it anew, so the two sides cannot disagree about where one ends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proxy/http/text.hpp"

namespace seawall::proxy {

struct Field {
  std::string name;
  std::string value;

  [[nodiscard]] bool is(std::string_view other_name) const { return same_ignoring_case(name, other_name); }
};

/// Whether it concerns one hop only, whatever Connection says.
bool is_hop_by_hop(const Field& field);

struct Head {
  std::string method;  ///< Of a request, as is the target.
  std::string target;
  int status = 0;  ///< Of an answer, as is the reason.
  std::string reason;
  int version = 11;
  std::vector<Field> fields;

  /// The first value of that name, or null.
  [[nodiscard]] const std::string* find(std::string_view name) const;
  [[nodiscard]] size_t count(std::string_view name) const;
  /// The comma-separated items of all fields of that name.
  [[nodiscard]] std::vector<std::string_view> items(std::string_view name) const;
  [[nodiscard]] bool has_item(std::string_view name, std::string_view item) const;
  void remove(std::string_view name);
  void set(std::string_view name, std::string_view value);
  /// Removes Connection, the fields that it names, and the others that concern one hop only.
  void remove_hop_by_hop();
};

/// A whole answer.
struct Answer {
  Head head;
  std::string body;
  std::vector<Field> trailers;
};

/// How the receiver learns where the body ends.
struct Framing {
  enum class Kind : std::uint8_t { none, length, chunked, until_close };
  Kind kind = Kind::none;
  std::uint64_t length = 0;

  static Framing of_length(std::uint64_t length) { return {Kind::length, length}; }
};

constexpr size_t kUsualHeadBytes = 512;

/// Appends the head as HTTP/1.1. Unless the framing is `none`, it takes the place of any Content-Length.
void write_head(std::string& out, const Head& head, Framing framing);
/// Appends the next part of a body. Only the chunked framing has room for trailers behind the last.
void write_body(std::string& out, std::string_view part, Framing framing, bool is_last,
                const std::vector<Field>& trailers = {});
/// Appends a whole answer to a request with that method, in chunks if it has trailers.
void write_answer(std::string& out, const Answer& answer, std::string_view method);

/// Whether the client acts on each part of this answer as it comes.
bool is_live(const Head& head);
/// Whether it is also not meant to end. Lines of JSON may as well be an export.
bool is_endless(const Head& head);

/// Adds the present time as Date, unless the head has one.
void add_date(Head& head);

Answer make_answer(int status, std::string content_type, std::string body);

}  // namespace seawall::proxy
