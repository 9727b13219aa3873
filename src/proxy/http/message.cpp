#include "proxy/http/message.hpp"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <boost/beast/http/status.hpp>

namespace seawall::proxy {

const std::string* Head::find(std::string_view name) const {
  const auto found = std::ranges::find_if(fields, [&](const Field& field) { return field.is(name); });
  return found == fields.end() ? nullptr : &found->value;
}

size_t Head::count(std::string_view name) const {
  return std::ranges::count_if(fields, [&](const Field& field) { return field.is(name); });
}

void Head::remove(std::string_view name) {
  std::erase_if(fields, [&](const Field& field) { return field.is(name); });
}

void Head::set(std::string_view name, std::string_view value) {
  Field field{std::string(name), std::string(value)};
  remove(field.name);
  fields.push_back(std::move(field));
}

void Head::remove_hop_by_hop() {
  static constexpr std::array<std::string_view, 8> kHopByHop = {
      "Connection", "Keep-Alive",        "Proxy-Connection", "TE",
      "Trailer",    "Transfer-Encoding", "Upgrade",          "Expect"};
  std::vector<std::string> named;
  for (const Field& field : fields) {
    if (!field.is("Connection")) continue;
    for (const std::string_view name : list_items(field.value)) named.emplace_back(name);
  }
  std::erase_if(fields, [&](const Field& field) {
    const auto names_it = [&](std::string_view name) { return field.is(name); };
    return std::ranges::any_of(kHopByHop, names_it) || std::ranges::any_of(named, names_it);
  });
}

void write_head(std::string& out, const Head& head, Framing framing) {
  if (head.method.empty()) {
    absl::StrAppend(&out, "HTTP/1.1 ", head.status, " ", head.reason, "\r\n");
  } else {
    absl::StrAppend(&out, head.method, " ", head.target, " HTTP/1.1\r\n");
  }
  for (const Field& field : head.fields) {
    if (framing.kind != Framing::Kind::none && field.is("Content-Length")) continue;
    absl::StrAppend(&out, field.name, ": ", field.value, "\r\n");
  }
  if (framing.kind == Framing::Kind::length)
    absl::StrAppend(&out, "Content-Length: ", framing.length, "\r\n");
  if (framing.kind == Framing::Kind::chunked) out += "Transfer-Encoding: chunked\r\n";
  out += "\r\n";
}

void write_body(std::string& out, std::string_view part, Framing framing, bool is_last) {
  if (framing.kind == Framing::Kind::none) return;
  if (framing.kind != Framing::Kind::chunked) {
    out += part;
    return;
  }
  if (!part.empty()) out.append(absl::StrCat(absl::Hex(part.size()), "\r\n")).append(part).append("\r\n");
  if (is_last) out += "0\r\n\r\n";
}

void write_answer(std::string& out, const Answer& answer, std::string_view method) {
  const bool has_body = method != "HEAD" && answer.head.status != 204 && answer.head.status != 304;
  const Framing framing = has_body ? Framing::of_length(answer.body.size()) : Framing{};
  out.reserve(out.size() + answer.body.size() + 512);
  write_head(out, answer.head, framing);
  write_body(out, answer.body, framing, true);
}

Answer make_answer(int status, std::string content_type, std::string body) {
  return {{.status = status,
           .reason = obsolete_reason(boost::beast::http::int_to_status(status)),
           .fields = {{"Content-Type", std::move(content_type)}}},
          std::move(body)};
}

}  // namespace seawall::proxy
