#include "proxy/hiding/text_masker.hpp"

#include <absl/strings/str_cat.h>

namespace seawall::proxy {
namespace {

constexpr size_t kContextBytes = 32;
constexpr size_t kMaxHostBytes = kMentionReach / 3;

std::string padded_mask(const Mention& mention) {
  return std::string(mention.length - mention.mask.size(), '0').append(mention.mask);
}

}  // namespace

void TextMasker::mask(std::string& part, bool is_last) {
  if (!hider_->is_on() && carried_.empty()) return;
  part.insert(0, carried_);
  const size_t from = context_bytes_;
  size_t cut =
      is_last ? part.size() : std::max(from, part.size() - undecided_tail(part, hider_->with_ipv6()));
  std::string masked;
  size_t copied = from;
  for (const Edit& edit : find_edits(part, from)) {
    if (edit.offset >= cut) break;
    if (edit.offset < copied) continue;
    masked.append(part, copied, edit.offset - copied).append(edit.text);
    copied = edit.offset + edit.length;
    has_changed_ = true;
  }
  cut = std::max(cut, copied);
  context_bytes_ = is_last ? 0 : std::min(cut, kContextBytes);
  carried_.assign(part, cut - context_bytes_);
  part.resize(cut);
  part.replace(0, copied, masked);
}

std::vector<TextMasker::Edit> TextMasker::find_edits(std::string_view text, size_t from) {
  std::vector<Edit> edits;
  for (const Mention& mention : hider_->find(text, *viewer_, guesses_)) {
    if (mention.offset < from || (mention.may_be_identifier && !options.is_field)) continue;
    if (options.keeps_length) {
      edits.push_back({mention.offset, mention.length, padded_mask(mention)});
    } else {
      edits.push_back(point_url(text, from, mention)
                          .value_or(Edit{mention.offset, mention.length, std::string(mention.mask)}));
    }
  }
  if (options.may_be_wide && text.find('\0') != std::string_view::npos) add_wide_edits(text, from, edits);
  return edits;
}

void TextMasker::add_wide_edits(std::string_view text, size_t from, std::vector<Edit>& edits) {
  std::string narrow(text);
  std::erase(narrow, '\0');
  size_t at = text.find_first_not_of('\0');  // where narrow[passed] stands
  size_t passed = 0;
  const auto pass = [&] {
    at = text.find_first_not_of('\0', at + 1);
    ++passed;
  };
  for (const Mention& mention : hider_->find(narrow, *viewer_, guesses_)) {
    if (mention.may_be_identifier) continue;
    while (passed < mention.offset) pass();
    Edit edit{at};
    for (const char c : padded_mask(mention)) {
      edit.text.resize(at - edit.offset, '\0');
      edit.text += c;
      pass();
    }
    edit.length = edit.text.size();
    if (edit.offset >= from && edit.length > mention.length) edits.push_back(std::move(edit));
  }
  std::ranges::sort(edits, {}, &Edit::offset);
}

/// If the mention is in the host of a URL, the scheme, the host and the port become the service's.
std::optional<TextMasker::Edit> TextMasker::point_url(std::string_view text, size_t from,
                                                      const Mention& mention) const {
  const auto in_name = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_'; };
  size_t host = mention.offset;
  size_t end = host + mention.length;
  if (host > from && text[host - 1] == '[' && text.substr(end).starts_with(']')) {
    --host;
    ++end;
  }
  while (host > from && end - host < kMaxHostBytes && in_name(text[host - 1])) --host;
  while (end < text.size() && end - host < kMaxHostBytes && in_name(text[end])) ++end;
  if (end - host >= kMaxHostBytes) return std::nullopt;
  if (text[end - 1] == '.') --end;  // of the sentence
  const std::string_view port = text.substr(end, 6);
  const size_t port_bytes = std::min(port.find_first_not_of("0123456789", 1), port.size());
  if (port.starts_with(':') && port_bytes > 1) end += port_bytes;

  std::string_view before = text.substr(from, host - from);
  const std::string_view slashes = before.ends_with("://") ? "://" : R"(:\/\/)";  // as some JSON has them
  if (!before.ends_with(slashes)) return std::nullopt;
  before.remove_suffix(slashes.size());
  for (const std::string_view scheme : {"https", "http", "wss", "ws"}) {
    if (!ends_ignoring_case(before, scheme)) continue;
    const size_t start = from + before.size() - scheme.size();
    return Edit{start, end - start,
                absl::StrCat(scheme[0] == 'h' ? "http" : "ws", viewer_->uses_tls ? "s" : "",
                             std::string(slashes), *viewer_->request.find("Host"))};
  }
  return std::nullopt;
}

}  // namespace seawall::proxy
