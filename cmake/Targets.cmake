# One folder is one target. A folder's CMakeLists.txt names only what it depends on.
include(GoogleTest)

# Adds each root's own CMakeLists.txt, and those of the folders directly below it.
function(seawall_add_folders)
  foreach(root IN LISTS ARGN)
    file(GLOB lists CONFIGURE_DEPENDS ${root}/CMakeLists.txt ${root}/*/CMakeLists.txt)
    foreach(list IN LISTS lists)
      get_filename_component(folder ${list} DIRECTORY)
      add_subdirectory(${folder})
    endforeach()
  endforeach()
endfunction()

# A static library of every .cpp and .proto in this folder and below, but for main.cpp and *.bpf.cpp.
# src/rules/rule.hpp is included as "rules/rule.hpp", and lab/world/world.hpp as "lab/world/world.hpp".
function(seawall_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "(/main|\\.bpf)\\.cpp$")
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${ARGN})
  seawall_compile_protos(${name})
  set_property(GLOBAL APPEND PROPERTY SEAWALL_LIBRARIES ${name})
endfunction()

# src/flows/flows.proto becomes "flows/flows.pb.h".
function(seawall_compile_protos target)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  get_filename_component(root ${CMAKE_CURRENT_SOURCE_DIR} DIRECTORY)
  set(out ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${out})
  foreach(proto IN LISTS protos)
    file(RELATIVE_PATH stem ${root} ${proto})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    add_custom_command(
      OUTPUT ${out}/${stem}.pb.cc ${out}/${stem}.pb.h
      COMMAND protobuf::protoc -I${root} --cpp_out=${out} ${proto}
      DEPENDS ${proto})
    target_sources(${target} PRIVATE ${out}/${stem}.pb.cc)
    target_include_directories(${target} SYSTEM PUBLIC ${out})
    target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  endforeach()
endfunction()

# Builds a file into a target as `std::string_view seawall::embedded::SYMBOL()`, which its user declares.
function(seawall_embed target symbol file)
  get_filename_component(path ${file} ABSOLUTE)
  set(source ${PROJECT_BINARY_DIR}/generated/embedded/${symbol}.cc)
  configure_file(${PROJECT_SOURCE_DIR}/cmake/embedded.cc.in ${source} @ONLY)
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS ${path})
  target_sources(${target} PRIVATE ${source})
endfunction()

# A system test starts the built programs. Each runs under tests/sealed on two cores of its own, and not in the
# sanitizer build. CTest starts the tests of highest COST first.
set(SEAWALL_SEALED ${PROJECT_SOURCE_DIR}/tests/sealed)
set(SEAWALL_SYSTEM_TEST LABELS system PROCESSORS 2 PROCESSOR_AFFINITY TRUE COST 100)

# Checks models/NAME.pml.
function(seawall_model_test name timeout)
  if(NOT SEAWALL_SANITIZE)
    add_test(NAME ${name}_model COMMAND ${PROJECT_SOURCE_DIR}/models/check ${PROJECT_SOURCE_DIR}/models/${name}.pml)
    set_tests_properties(${name}_model PROPERTIES LABELS unit PROCESSOR_AFFINITY TRUE COST 200 TIMEOUT ${timeout})
  endif()
endfunction()

# A GoogleTest program of every .cpp in this folder. SYSTEM makes them system tests, and SLOW starts them early.
# Each test gets a core of its own, or two if any of the folder reads the clock or starts threads.
function(seawall_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "SYSTEM;SLOW" "" "")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${arg_UNPARSED_ARGUMENTS} test_support GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  if(arg_SYSTEM)
    set(properties ${SEAWALL_SYSTEM_TEST} TIMEOUT 600)
    set_target_properties(${name} PROPERTIES CROSSCOMPILING_EMULATOR ${SEAWALL_SEALED})
  else()
    set(cores 1)
    foreach(source IN LISTS sources)
      file(STRINGS ${source} in_real_time REGEX "Clock::now|sleep_for|thread|Loop |Process " LIMIT_COUNT 1)
      if(in_real_time)
        set(cores 2)
      endif()
    endforeach()
    set(properties LABELS unit PROCESSORS ${cores} PROCESSOR_AFFINITY TRUE TIMEOUT 600)
    if(arg_SLOW)
      list(APPEND properties COST 50)
    endif()
  endif()
  gtest_discover_tests(${name} NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES ${properties})
endfunction()
