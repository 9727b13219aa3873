#include "proxy/http/codings.hpp"

#include <absl/strings/numbers.h>

#include <array>
#include <functional>
#include <optional>

namespace seawall::proxy {

namespace {

/// Applications put charsets and MIME's transfer encodings in Content-Encoding, and clients ignore them.
bool changes_nothing(std::string_view name) {
  static constexpr std::array<std::string_view, 13> kStarts = {
      "aws-chunked", "chunked", "identity", "none",   "utf",  "iso", "windows-",
      "us-ascii",    "ascii",   "latin",    "binary", "7bit", "8bit"};
  return std::ranges::any_of(kStarts,
                             [&](std::string_view start) { return starts_ignoring_case(name, start); });
}

/// Nothing if the request does not say.
std::optional<bool> wants(const Head& request, std::string_view coding) {
  std::optional<bool> accepts_any;
  for (const std::string_view item : request.items("Accept-Encoding")) {
    const std::string_view name = item.substr(0, item.find_first_of("; \t"));
    const size_t equals = item.find('=');
    double weight = 1;
    const bool is_wanted = equals == std::string_view::npos ||
                           !absl::SimpleAtod(std::string(item.substr(equals + 1)), &weight) || weight > 0;
    if (same_ignoring_case(name, coding)) return is_wanted;
    if (name == "*") accepts_any = is_wanted;
  }
  return accepts_any;
}

}  // namespace

std::vector<std::string_view> codings_of(const Head& answer) {
  std::vector<std::string_view> codings = answer.items("Content-Encoding");
  std::erase_if(codings, changes_nothing);
  return codings;
}

std::unique_ptr<Decoder> decoder_for(const Head& answer) {
  constexpr size_t kMaxCodings = 3;
  std::vector<std::string_view> codings = codings_of(answer);
  std::erase_if(codings, std::not_fn(Decoder::knows));
  if (codings.size() > kMaxCodings) return nullptr;
  std::unique_ptr<Decoder> decoder;
  for (const std::string_view coding : codings) {
    std::unique_ptr<Decoder> outer = Decoder::of(coding);
    decoder = decoder ? Decoder::stacked(std::move(outer), std::move(decoder)) : std::move(outer);
  }
  return decoder;
}

bool accepts_coding(const Head& request, std::string_view coding) {
  return wants(request, coding).value_or(false);
}

void forget_exact_body(std::vector<Field>& fields) {
  std::erase_if(fields, [](const Field& field) {
    return field.is("Content-MD5") || field.is("Digest") || field.is("Content-Digest") ||
           field.is("Repr-Digest") || field.is("Accept-Ranges");
  });
  for (Field& field : fields) {
    if (field.is("ETag") && !field.value.starts_with("W/")) field.value.insert(0, "W/");
  }
}

bool accepts_large_coding(const Head& request) {
  return accepts_coding(request, "br") || accepts_coding(request, "zstd");
}

void withdraw_large_codings(Head& request) {
  std::string kept;
  for (const char* coding : {"gzip", "deflate"}) {
    if (accepts_coding(request, coding)) kept.append(coding).append(", ");
  }
  kept += kept.empty() || wants(request, "identity").value_or(true) ? "identity" : "identity;q=0";
  const auto is_list = [](const Field& field) { return field.is("Accept-Encoding"); };
  const auto first = std::ranges::find_if(request.fields, is_list);
  if (first == request.fields.end()) return;
  first->value = std::move(kept);
  request.fields.erase(std::remove_if(std::next(first), request.fields.end(), is_list), request.fields.end());
}

}  // namespace seawall::proxy
