#include "lab/traffic/answer.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>

#include "lab/traffic/text.hpp"

namespace seawall::lab::traffic {
namespace {

using history::Leakiness;

constexpr std::string_view kLookAlikes =
    R"({"ip_address":"198.51.100.160","terminal":"192.168.7.20:8080","user_agent":"Chrome/120.0.0.0",)"
    R"("message":"The limit is Rp 1.000.000.000","webhook":"http://[2001:db8::7]/paid"})";
/// A link to the next page ends a leaky body. A gateway may change what stands between the two.
constexpr std::string_view kLinkStart = "\n{\"next\":\"";
constexpr std::string_view kLinkEnd = "/v1/charges?page=2\"}";

struct Form {
  int status = 200;
  std::string_view reason = "OK";
  std::string_view fields = "Content-Type: text/plain\r\n";
  Leakiness leak = Leakiness::none;
  bool compressed = false;
};

/// By Style.
constexpr auto kForms = std::to_array<Form>({
    {},
    {kDeclinedStatus, "Too Many Requests",
     "Content-Type: text/plain\r\nRetry-After: 1\r\nSeawall-Not-Run: true\r\n"},
    {.status = 303, .reason = "See Other", .leak = Leakiness::redirect},
    {.leak = Leakiness::header},
    {500, "Internal Server Error", "Content-Type: text/html\r\n", Leakiness::error_page},
    {.fields = "Content-Type: application/json\r\n", .leak = Leakiness::body},
    {201, "Created", "Content-Type: application/json\r\nContent-Encoding: gzip\r\n",
     Leakiness::compressed_body, true},
    {.fields = "Content-Type: application/json\r\nX-Api-Version: 2.1.0.4\r\n"},
    {402, "Payment Required", "Content-Type: application/json\r\nX-Card-Holder-Ip: 198.51.100.160\r\n"},
    {302, "Found", "Content-Type: text/plain\r\nLocation: https://198.51.100.23/3ds?step=1\r\n"},
    {.fields = "Content-Type: application/json\r\nContent-Encoding: gzip\r\n", .compressed = true},
});

const Form& form_of(Style style) {
  return kForms[static_cast<size_t>(style)];
}

bool has_fields(std::string_view head, std::string_view fields, bool lowers_names) {
  while (!fields.empty()) {
    std::string line(fields.substr(0, fields.find('\n') + 1));
    for (size_t at = 0; lowers_names && line[at] != ':'; ++at) line[at] = absl::ascii_tolower(line[at]);
    const size_t at = head.find(line);
    if (at == std::string_view::npos || at == 0 || head[at - 1] != '\n') return false;
    fields.remove_prefix(line.size());
  }
  return true;
}

}  // namespace

Answer::Answer(std::uint64_t request_hash, std::uint64_t fresh, Style style)
    : request_hash_(request_hash), nonce_((fresh | 1) << 8 | static_cast<std::uint8_t>(style)) {}

std::optional<Answer> Answer::from_field(std::string_view value) {
  if (value.size() != 33) return std::nullopt;
  const auto hash = hex_number(value.substr(0, 16));
  const auto nonce = hex_number(value.substr(17));
  if (!hash || !nonce || (*nonce & 0xff) >= kForms.size()) return std::nullopt;
  Answer answer;
  answer.request_hash_ = *hash;
  answer.nonce_ = *nonce;
  return answer;
}

int Answer::status() const {
  return form_of(style()).status;
}

Leakiness Answer::leak() const {
  return form_of(style()).leak;
}

std::string Answer::text(size_t bytes) const {
  std::string text = fmt::format("Harborline receipt {:016x}/{:016x}\n{}", request_hash_, nonce_,
                                 is_look_alike() ? kLookAlikes : "");
  pad(text, bytes, nonce_);
  return text;
}

Answer::Message Answer::message(size_t bytes, const Endpoint& application) const {
  const Form& form = form_of(style());
  Message message{fmt::format("HTTP/1.1 {} {}\r\n{}: {:016x}/{:016x}\r\n{}", form.status, form.reason,
                              kAnswerField, request_hash_, nonce_, form.fields),
                  text(form.status / 100 == 3 || form.status == kDeclinedStatus ? 0 : bytes)};
  message.checked_bytes = message.body.size();
  switch (form.leak) {
    case Leakiness::none:
      break;
    case Leakiness::redirect:
      message.head += fmt::format("Location: http://{}/v1/receipts\r\n", application.to_string());
      break;
    case Leakiness::header:
      message.head += fmt::format("X-Served-By: {}\r\n", application.address.to_string());
      break;
    case Leakiness::error_page:
      message.body = fmt::format("<h1>Internal Server Error</h1><address>Server at {} port {}</address>",
                                 application.address.to_string(), application.port);
      message.checked_bytes = message.body.size();
      break;
    case Leakiness::body:
    case Leakiness::compressed_body:
      message.body += fmt::format("{}http://{}{}", kLinkStart, application.to_string(), kLinkEnd);
      break;
  }
  if (form.compressed) message.body = gzip(message.body);
  return message;
}

Answer::Reading Answer::compare(std::string_view head, std::string_view coded, std::string_view decoded,
                                bool whole, bool crossed_http2) const {
  const Form& form = form_of(style());
  Reading reading;
  if (form.leak == Leakiness::none) {
    reading.fields_intact = has_fields(head, form.fields, crossed_http2);
    if (form.compressed && whole) reading.intact = coded == gzip(decoded);
  } else if (form.leak == Leakiness::body || form.leak == Leakiness::compressed_body) {
    const size_t link = decoded.find('\n', decoded.find('\n') + 1);
    if (whole) {
      reading.intact = link != std::string_view::npos && decoded.substr(link).starts_with(kLinkStart) &&
                       decoded.ends_with(kLinkEnd);
    }
    decoded = decoded.substr(0, link);
  }
  reading.checked_bytes = decoded.size();
  reading.intact = reading.intact && text(decoded.size()).starts_with(decoded);
  return reading;
}

}  // namespace seawall::lab::traffic
