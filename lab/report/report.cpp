#include "lab/report/report.hpp"

#include <absl/strings/str_replace.h>

#include <regex>

#include "lab/history/described.hpp"
#include "lab/report/exit_code.hpp"

namespace seawall::embedded {
std::string_view report_page();
std::string_view report_style();
std::string_view report_elements();
std::string_view report_timeline();
std::string_view report_story();
}  // namespace seawall::embedded

namespace seawall::lab::report {

namespace {

/// Each example with its records, whose times become seconds from time zero.
std::string violations_text(const Report& report) {
  const std::regex time(R"re("(at|sent|dialled|established|submitted|answered)":([1-9][0-9]*))re");
  std::string text;
  history::for_each_field(*report.promises, [&](const char* name, const Promise& promise) {
    for (const Violation& example : promise.examples) {
      text += fmt::format("{}: {} at {:.3f} s: {}\n", name, example.kind, example.at_s, example.summary);
      for (std::string rest : example.history) {
        text += "  ";
        for (std::smatch match; std::regex_search(rest, match, time); rest = match.suffix()) {
          text += fmt::format("{}\"{}\":{:.3f}", match.prefix().str(), match.str(1),
                              to_seconds(Duration(std::stoll(match.str(2)) - report.zero_ns.value_or(0))));
        }
        text += rest + "\n";
      }
      text += "\n";
    }
  });
  return text;
}

}  // namespace

void write_report(const Report& report, const Path& directory) {
  constexpr auto kReplaceBadText = history::Json::error_handler_t::replace;
  std::filesystem::create_directories(directory);
  history::Json json = history::encode(report);
  // With no '<' in it, nothing that the data says can end the page's script element.
  const std::string data =
      absl::StrReplaceAll(json.dump(-1, ' ', false, kReplaceBadText), {{"<", "\\u003c"}});
  write_file(directory / "report.html",
             absl::StrReplaceAll(std::string(embedded::report_page()),
                                 {{"@STYLE@", std::string(embedded::report_style())},
                                  {"@ELEMENTS@", std::string(embedded::report_elements())},
                                  {"@TIMELINE@", std::string(embedded::report_timeline())},
                                  {"@STORY@", std::string(embedded::report_story())},
                                  {"@REPORT@", data}}));
  write_file(directory / "timeline.json", json["timeline"].dump(-1, ' ', false, kReplaceBadText) + "\n");
  if (report.promises) write_file(directory / "violations.txt", violations_text(report));
  json.erase("timeline");
  write_file(directory / "report.json", json.dump(2, ' ', false, kReplaceBadText) + "\n");
}

int exit_code(const Report& report) {
  if (!report.valid) return kInvalidRun;
  bool broken = false;
  if (report.promises) {
    history::for_each_field(*report.promises,
                            [&](const char*, const Promise& promise) { broken |= promise.violations > 0; });
  }
  return broken ? kPromiseBroken : kPromisesKept;
}

}  // namespace seawall::lab::report
