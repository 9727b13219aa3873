// JSON for any struct or enum that Boost.Describe knows, so that a record's fields are listed only once.
#pragma once

#include <boost/describe.hpp>
#include <boost/mp11.hpp>
#include <boost/pfr/tuple_size.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/error.hpp"
#include "base/time.hpp"

namespace seawall::lab::history {

using Json = nlohmann::ordered_json;

template <class T>
concept DescribedStruct = boost::describe::has_describe_members<T>::value;
template <class T>
concept DescribedEnum = boost::describe::has_describe_enumerators<T>::value;
template <class T>
concept Sequence = boost::mp11::mp_similar<T, std::vector<int>>::value;
template <class T>
concept Optional = boost::mp11::mp_similar<T, std::optional<int>>::value;
template <class T>
concept Parsable = requires { T::parse(std::string_view()); };

/// Calls `visit(name, field)` for each field.
template <class Struct, class Visit>
void for_each_field(Struct& value, const Visit& visit) {
  using Members = boost::describe::describe_members<std::remove_const_t<Struct>, boost::describe::mod_public>;
  static_assert(boost::mp11::mp_size<Members>() == boost::pfr::tuple_size_v<std::remove_const_t<Struct>>,
                "BOOST_DESCRIBE_STRUCT leaves out a field, which would silently keep its default");
  boost::mp11::mp_for_each<Members>([&](auto member) { visit(member.name, value.*member.pointer); });
}

template <DescribedEnum Enum>
const char* name_of(Enum value) {
  return boost::describe::enum_to_string(value, "?");
}

/// Times are whole nanoseconds. An empty optional field is left out.
template <class T>
Json encode(const T& value) {
  if constexpr (std::is_same_v<T, Instant>) {
    return value.time_since_epoch().count();
  } else if constexpr (std::is_same_v<T, Duration>) {
    return value.count();
  } else if constexpr (Parsable<T> && !std::is_same_v<T, Json>) {
    return value.to_string();
  } else if constexpr (DescribedEnum<T>) {
    return name_of(value);
  } else if constexpr (Optional<T>) {
    return value ? encode(*value) : Json();
  } else if constexpr (Sequence<T>) {
    Json list = Json::array();
    for (const auto& item : value) list.push_back(encode(item));
    return list;
  } else if constexpr (DescribedStruct<T>) {
    Json object = Json::object();
    for_each_field(value, [&](const char* name, const auto& field) {
      if (Json encoded = encode(field); !encoded.is_null()) object[name] = std::move(encoded);
    });
    return object;
  } else {
    return value;
  }
}

/// A field that is absent keeps its value. Throws InputError or Json::exception.
template <class T>
void decode(const Json& json, T& value) {
  if constexpr (std::is_same_v<T, Instant> || std::is_same_v<T, Duration>) {
    value = T(Duration(json.get<Duration::rep>()));
  } else if constexpr (Parsable<T>) {
    const auto parsed = T::parse(json.get_ref<const std::string&>());
    if (!parsed) throw InputError("{} is not an address", json.dump());
    value = *parsed;
  } else if constexpr (DescribedEnum<T>) {
    if (!boost::describe::enum_from_string(json.get_ref<const std::string&>().c_str(), value)) {
      throw InputError("{} is not a known value", json.dump());
    }
  } else if constexpr (Optional<T>) {
    decode(json, value.emplace());
  } else if constexpr (Sequence<T>) {
    value.clear();
    for (const Json& item : json) decode(item, value.emplace_back());
  } else if constexpr (DescribedStruct<T>) {
    for_each_field(value, [&](const char* name, auto& field) {
      if (const auto found = json.find(name); found != json.end()) decode(*found, field);
    });
  } else {
    json.get_to(value);
  }
}

}  // namespace seawall::lab::history
