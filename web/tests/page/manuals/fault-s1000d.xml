<?xml version="1.0" encoding="UTF-8"?>
<dmodule>
  <identAndStatusSection>
    <dmAddress><dmAddressItems><dmTitle><techName>Steering gear</techName><infoName>Slow rudder</infoName></dmTitle></dmAddressItems></dmAddress>
  </identAndStatusSection>
  <content>
    <isolationMainProcedure>
      <isolationStep>
        <isolationStepQuestion>Is the pressure low?</isolationStepQuestion>
        <yesNoAnswer><yesAnswer nextActionRefId="adjust"/><noAnswer nextActionRefId="bleed"/></yesNoAnswer>
      </isolationStep>
      <isolationProcedureEnd id="bleed"><action>Bleed the rams.</action></isolationProcedureEnd>
      <isolationProcedureEnd id="adjust"><action>Set <changeInline changeType="delete">45</changeInline><changeInline changeType="add">50</changeInline> bar.</action></isolationProcedureEnd>
    </isolationMainProcedure>
    <limit><threshold thresholdUnitOfMeasure="th06"><thresholdValue>90</thresholdValue><tolerance toleranceLow="5" toleranceHigh="10"/></threshold></limit>
  </content>
</dmodule>
