// Compact bytes for anything that described.hpp can turn into JSON: fields in order, numbers as varints.
#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "lab/history/described.hpp"

namespace seawall::lab::history {

template <class T>
void pack(std::string& bytes, const T& value) {
  if constexpr (std::is_same_v<T, Instant>) {
    pack(bytes, value.time_since_epoch());
  } else if constexpr (std::is_same_v<T, Duration>) {
    pack(bytes, value.count());
  } else if constexpr (std::is_enum_v<T>) {
    pack(bytes, static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    pack(bytes, std::bit_cast<std::uint64_t>(value));
  } else if constexpr (std::is_signed_v<T>) {
    pack(bytes,
         value < 0 ? ~(static_cast<std::uint64_t>(value) << 1) : static_cast<std::uint64_t>(value) << 1);
  } else if constexpr (std::is_unsigned_v<T>) {
    std::uint64_t rest = value;
    for (; rest >= 0x80; rest >>= 7) bytes.push_back(static_cast<char>(rest | 0x80));
    bytes.push_back(static_cast<char>(rest));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    pack(bytes, value.size());
    bytes += value;
  } else if constexpr (std::is_same_v<T, IpAddress>) {
    pack(bytes, as_text(value.bytes()));
  } else if constexpr (std::is_same_v<T, Endpoint>) {
    pack(bytes, value.address);
    pack(bytes, value.port);
  } else if constexpr (std::is_same_v<T, Prefix>) {
    pack(bytes, value.to_string());
  } else if constexpr (Optional<T>) {
    pack(bytes, value.has_value());
    if (value) pack(bytes, *value);
  } else if constexpr (Sequence<T>) {
    pack(bytes, value.size());
    for (const auto& item : value) pack(bytes, item);
  } else {
    for_each_field(value, [&](const char*, const auto& field) { pack(bytes, field); });
  }
}

/// Takes values off the front of some bytes. Throws InputError if they are not what pack() makes.
class Unpacker {
 public:
  /// Fields with a name in `absent` are not in the bytes, and keep their defaults.
  explicit Unpacker(std::string_view bytes, std::span<const std::string_view> absent = {})
      : bytes_(bytes), absent_(absent) {}

  [[nodiscard]] bool is_done() const { return bytes_.empty(); }

  template <class T>
  T take() {
    if constexpr (std::is_same_v<T, Instant>) {
      return Instant(take<Duration>());
    } else if constexpr (std::is_same_v<T, Duration>) {
      return Duration(take<Duration::rep>());
    } else if constexpr (std::is_same_v<T, double>) {
      return std::bit_cast<double>(number());
    } else if constexpr (std::is_signed_v<T>) {
      const std::uint64_t folded = number();
      return static_cast<T>((folded & 1) != 0 ? ~(folded >> 1) : folded >> 1);
    } else if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
      return static_cast<T>(number());
    } else if constexpr (std::is_same_v<T, std::string>) {
      return std::string(text());
    } else if constexpr (std::is_same_v<T, IpAddress>) {
      const std::string_view address = text();
      require(address.size() == 4 || address.size() == 16);
      return IpAddress::from_bytes(as_bytes(address));
    } else if constexpr (std::is_same_v<T, Endpoint>) {
      return {take<IpAddress>(), take<std::uint16_t>()};
    } else if constexpr (std::is_same_v<T, Prefix>) {
      const std::optional<Prefix> prefix = Prefix::parse(text());
      require(prefix.has_value());
      return *prefix;
    } else if constexpr (Optional<T>) {
      return take<bool>() ? T(take<typename T::value_type>()) : T();
    } else if constexpr (Sequence<T>) {
      T items;
      for (std::uint64_t left = number(); left > 0; --left) items.push_back(take<typename T::value_type>());
      return items;
    } else {
      T value;
      for_each_field(value, [&]<class Field>(const char* name, Field& field) {
        if (std::ranges::count(absent_, name) == 0) field = take<Field>();
      });
      return value;
    }
  }

  static void require(bool sound) {
    if (!sound) throw InputError("its bytes make no record");
  }

 private:
  std::uint64_t number() {
    std::uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      require(!bytes_.empty() && shift < 64);
      const auto byte = static_cast<std::uint8_t>(bytes_.front());
      bytes_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
  }

  std::string_view text() {
    const std::uint64_t size = number();
    require(size <= bytes_.size());
    return std::exchange(bytes_, bytes_.substr(size)).substr(0, size);
  }

  std::string_view bytes_;
  std::span<const std::string_view> absent_;
};

}  // namespace seawall::lab::history
