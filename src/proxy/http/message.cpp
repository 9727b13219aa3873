#include "proxy/http/message.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <boost/beast/http/status.hpp>
#include <ctime>
#include <utility>

namespace seawall::proxy {
namespace {

bool has_type(const Head& head, std::initializer_list<std::string_view> words) {
  const std::string* type = head.find("Content-Type");
  return type != nullptr && std::ranges::any_of(words, [&](std::string_view word) {
           return contains_ignoring_case(*type, word);
         });
}

}  // namespace

const std::string* Head::find(std::string_view name) const {
  const auto found = std::ranges::find_if(fields, [&](const Field& field) { return field.is(name); });
  return found == fields.end() ? nullptr : &found->value;
}

size_t Head::count(std::string_view name) const {
  return std::ranges::count_if(fields, [&](const Field& field) { return field.is(name); });
}

std::vector<std::string_view> Head::items(std::string_view name) const {
  std::vector<std::string_view> all;
  for (const Field& field : fields) {
    if (field.is(name)) std::ranges::copy(list_items(field.value), std::back_inserter(all));
  }
  return all;
}

bool Head::has_item(std::string_view name, std::string_view item) const {
  return std::ranges::any_of(items(name),
                             [&](std::string_view one) { return same_ignoring_case(one, item); });
}

void Head::remove(std::string_view name) {
  std::erase_if(fields, [&](const Field& field) { return field.is(name); });
}

void Head::set(std::string_view name, std::string_view value) {
  Field field{std::string(name), std::string(value)};
  remove(field.name);
  fields.push_back(std::move(field));
}

bool is_hop_by_hop(const Field& field) {
  static constexpr std::array<std::string_view, 7> kNames = {
      "Connection", "Keep-Alive", "Proxy-Connection", "TE", "Transfer-Encoding", "Upgrade", "Expect"};
  return std::ranges::any_of(kNames, [&](std::string_view name) { return field.is(name); });
}

// Connection may list thousands of names, so no field is compared with each.
void Head::remove_hop_by_hop() {
  absl::flat_hash_set<std::string> named;
  for (const std::string_view name : items("Connection")) {
    if (!same_ignoring_case(name, "keep-alive"))
      named.insert(absl::AsciiStrToLower({name.data(), name.size()}));
  }
  std::erase_if(fields, [&](const Field& field) {
    return is_hop_by_hop(field) || (!named.empty() && named.contains(absl::AsciiStrToLower(field.name)));
  });
}

void write_head(std::string& out, const Head& head, Framing framing) {
  if (head.method.empty()) {
    absl::StrAppend(&out, "HTTP/1.1 ", head.status, " ", head.reason, "\r\n");
  } else {
    absl::StrAppend(&out, head.method, " ", head.target, " HTTP/1.1\r\n");
  }
  // The string grows once for all the fields.
  size_t end = out.size();
  size_t room = 0;
  for (const Field& field : head.fields) room += field.name.size() + field.value.size() + sizeof ": \r\n";
  out.resize(end + room);
  const auto put = [&](std::string_view text) { end += text.copy(out.data() + end, text.size()); };
  for (const Field& field : head.fields) {
    if (framing.kind != Framing::Kind::none && field.is("Content-Length")) continue;
    put(field.name);
    put(": ");
    put(field.value);
    put("\r\n");
  }
  out.resize(end);
  if (framing.kind == Framing::Kind::length)
    absl::StrAppend(&out, "Content-Length: ", framing.length, "\r\n");
  if (framing.kind == Framing::Kind::chunked) out += "Transfer-Encoding: chunked\r\n";
  out += "\r\n";
}

void write_body(std::string& out, std::string_view part, Framing framing, bool is_last,
                const std::vector<Field>& trailers) {
  if (framing.kind == Framing::Kind::none) return;
  if (framing.kind != Framing::Kind::chunked) {
    out += part;
    return;
  }
  if (!part.empty()) out.append(absl::StrCat(absl::Hex(part.size()), "\r\n")).append(part).append("\r\n");
  if (!is_last) return;
  out += "0\r\n";
  for (const Field& field : trailers) absl::StrAppend(&out, field.name, ": ", field.value, "\r\n");
  out += "\r\n";
}

void write_answer(std::string& out, const Answer& answer, std::string_view method) {
  const bool has_body = method != "HEAD" && answer.head.status != 204 && answer.head.status != 304;
  Framing framing;
  if (has_body)
    framing =
        answer.trailers.empty() ? Framing::of_length(answer.body.size()) : Framing{Framing::Kind::chunked};
  out.reserve(out.size() + answer.body.size() + kUsualHeadBytes);
  write_head(out, answer.head, framing);
  write_body(out, answer.body, framing, true, answer.trailers);
}

bool is_endless(const Head& head) {
  return head.has_item("X-Accel-Buffering", "no") ||
         has_type(head, {"event-stream", "stream+json", "x-mixed-replace", "grpc"});
}

bool is_live(const Head& head) {
  return is_endless(head) || has_type(head, {"ndjson", "jsonl", "json-seq"});
}

void add_date(Head& head) {
  if (head.find("Date") != nullptr) return;
  thread_local std::time_t written_at = 0;
  thread_local std::array<char, 32> text{};
  if (const std::time_t now = std::time(nullptr); std::exchange(written_at, now) != now) {
    std::tm parts{};
    std::strftime(text.data(), text.size(), "%a, %d %b %Y %H:%M:%S GMT", gmtime_r(&now, &parts));
  }
  head.fields.push_back({"Date", text.data()});
}

Answer make_answer(int status, std::string content_type, std::string body) {
  return {{.status = status,
           .reason = obsolete_reason(boost::beast::http::int_to_status(status)),
           .fields = {{"Content-Type", std::move(content_type)}}},
          std::move(body)};
}

}  // namespace seawall::proxy
