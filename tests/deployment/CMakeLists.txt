if(NOT SEAWALL_SANITIZE)
  add_test(NAME deployment_guide COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/follow-guide ${PROJECT_BINARY_DIR})
  set_tests_properties(deployment_guide PROPERTIES LABELS system RUN_SERIAL TRUE TIMEOUT 900)
endif()
