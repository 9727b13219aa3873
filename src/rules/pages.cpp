#include "rules/pages.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "base/error.hpp"

namespace seawall::rules {
namespace {

constexpr char kFormat = 1;

constexpr unsigned kActionMask = 0x03;
constexpr unsigned kRemove = 0x04;
constexpr unsigned kIpv6 = 0x08;
constexpr unsigned kHasLength = 0x10;
constexpr unsigned kHasConditions = 0x20;
constexpr unsigned kHasOrigin = 0x40;
constexpr unsigned kHasRequest = 0x80;
constexpr unsigned kAllFlags = 0xff;

template <class Number>
constexpr std::uint64_t kMax = std::numeric_limits<Number>::max();

void put_number(std::string& page, std::uint64_t number) {
  std::array<std::uint8_t, 10> varint{};
  auto* end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, varint.data());
  page.append(as_text({varint.data(), end}));
}

/// The order of the numeric fields in a page.
void for_each_number(auto& conditions, const auto& visit) {
  for (auto* range : {&conditions.source_port, &conditions.destination_port, &conditions.length}) {
    visit(range->low);
    visit(range->high);
  }
  for (auto* range : {&conditions.protocol, &conditions.ttl}) {
    visit(range->low);
    visit(range->high);
  }
  visit(conditions.tcp_flags_mask);
  visit(conditions.tcp_flags);
}

unsigned flags_of(const Record& record, const Record& last) {
  const Prefix& source = record.rule.match.source;
  const bool same_origin =
      record.list == last.list && record.expires == last.expires && record.since == last.since;
  return static_cast<unsigned>(record.rule.action) | (record.remove ? kRemove : 0) |
         (source.address().is_v4() ? 0 : kIpv6) |
         (source.length() == source.address().bit_count() ? 0 : kHasLength) |
         (record.rule.match.conditions.is_any() ? 0 : kHasConditions) | (same_origin ? 0 : kHasOrigin) |
         (record.request ? kHasRequest : 0);
}

/// Agrees with compare_keys() wherever two differ, which spares a merge nearly all full comparisons.
std::uint64_t rank_of(const Record& record) {
  const IpAddress& address = record.rule.match.source.address();
  return address.is_v4() ? address.v4() : kMax<std::uint64_t>;
}

[[noreturn]] void fail() {
  throw Error("a page of rules is damaged");
}

}  // namespace

size_t Pages::bytes() const {
  return std::accumulate(pages.begin(), pages.end(), size_t{0},
                         [](size_t sum, const std::string& page) { return sum + page.size(); });
}

void PageWriter::add(const Record& record) {
  if (out_.records++ % kPageRecords == 0) {
    out_.pages.emplace_back(1, kFormat);
    last_ = {};
    last_v4_ = 0;
  }
  std::string& page = out_.pages.back();
  const auto& [source, conditions] = record.rule.match;
  const unsigned flags = flags_of(record, last_);
  put_number(page, flags);
  if (flags & kHasLength) put_number(page, source.length());
  if (flags & kIpv6) {
    page.append(as_text(source.address().bytes()));
  } else {
    put_number(page, source.address().v4() - last_v4_);
    last_v4_ = source.address().v4();
  }
  if (flags & kHasConditions) {
    for_each_number(conditions, [&](auto number) { put_number(page, number); });
    put_number(page, static_cast<unsigned>(conditions.fragments));
  }
  if (flags & kHasRequest) {
    put_number(page, record.request.text().size());
    page.append(record.request.text());
  }
  if (record.rule.action == Action::limit) put_number(page, record.rule.rate_pps);
  if (flags & kHasOrigin) {
    put_number(page, record.list.value);
    put_number(page, record.expires);
    put_number(page, record.since.value);
    last_ = record;
  }
}

const Record* PageReader::next() {
  while (rest_.empty()) {
    if (pages_.empty()) return nullptr;
    rest_ = pages_.front();
    pages_ = pages_.subspan(1);
    if (const int format = take_bytes(1)[0]; format != kFormat) {
      throw Error("a page of rules has format {}, and this release reads format {}", format, int{kFormat});
    }
    record_ = {};
    last_v4_ = 0;
  }
  const unsigned flags = take_number(kAllFlags);
  Rule& rule = record_.rule;
  record_.remove = (flags & kRemove) != 0;
  rule.action = static_cast<Action>(flags & kActionMask);
  rule.match.source = take_prefix(flags);
  rule.match.conditions = (flags & kHasConditions) ? take_conditions() : Conditions{};
  record_.request =
      (flags & kHasRequest) ? RequestKey(take_bytes(take_number(RequestKey::kMaxBytes))) : RequestKey();
  rule.rate_pps = rule.action == Action::limit ? take_number(kMax<std::uint32_t>) : 0;
  if (flags & kHasOrigin) {
    record_.list.value = take_number(kMax<std::uint16_t>);
    record_.expires = take_number(kMax<LogTime>);
    record_.since.value = take_number(kMax<std::uint64_t>);
  }
  return &record_;
}

std::uint64_t PageReader::take_number(std::uint64_t max) {
  std::uint64_t number = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(take_bytes(1)[0]);
    number |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80 && number <= max) return number;
    if (byte < 0x80) break;
  }
  fail();
}

std::string_view PageReader::take_bytes(size_t count) {
  if (rest_.size() < count) fail();
  const std::string_view bytes = rest_.substr(0, count);
  rest_.remove_prefix(count);
  return bytes;
}

Prefix PageReader::take_prefix(unsigned flags) {
  const int bits = (flags & kIpv6) ? 128 : 32;
  const int length = (flags & kHasLength) ? static_cast<int>(take_number(bits)) : bits;
  if (flags & kIpv6) return {IpAddress::from_bytes(as_bytes(take_bytes(16))), length};
  last_v4_ += take_number(kMax<std::uint32_t>);
  return {IpAddress::from_v4(last_v4_), length};
}

Conditions PageReader::take_conditions() {
  Conditions conditions;
  for_each_number(conditions, [&]<class Number>(Number& number) { number = take_number(kMax<Number>); });
  conditions.fragments = static_cast<Fragments>(take_number(static_cast<unsigned>(Fragments::never)));
  return conditions;
}

std::vector<Record> read_all(std::span<const std::string> pages) {
  std::vector<Record> records;
  PageReader reader(pages);
  while (const Record* record = reader.next()) records.push_back(*record);
  return records;
}

Pages merge(std::span<const Pages* const> layers) {
  struct Cursor {
    std::uint64_t rank;
    const Record* record;
    size_t layer;
  };
  // The top of the heap is the lowest key, from the latest layer that has it.
  const auto comes_later = [](const Cursor& a, const Cursor& b) {
    if (a.rank != b.rank) return a.rank > b.rank;
    const auto order = compare_keys(*a.record, *b.record);
    return order != 0 ? order > 0 : a.layer < b.layer;
  };
  std::vector<PageReader> readers;
  std::vector<Cursor> heap;
  const auto advance = [&](size_t layer) {
    const Record* record = readers[layer].next();
    if (record == nullptr) return;
    heap.push_back({rank_of(*record), record, layer});
    std::ranges::push_heap(heap, comes_later);
  };
  for (const Pages* layer : layers) readers.emplace_back(layer->pages);
  for (size_t layer = 0; layer < layers.size(); ++layer) advance(layer);

  PageWriter out;
  std::optional<Record> last;
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, comes_later);
    const Cursor cursor = heap.back();
    heap.pop_back();
    if (!last || compare_keys(*last, *cursor.record) != 0) {
      last = *cursor.record;
      if (!last->remove) out.add(*last);
    }
    advance(cursor.layer);
  }
  return std::move(out).finish();
}

}  // namespace seawall::rules
